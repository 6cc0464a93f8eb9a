package io.fenceline.coordinator.lease;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.Lineage;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The leases and fence tokens of one group, in two tables of its store.
 *
 * <p>Invariants: a resource has at most one lease; each token is greater than all earlier ones; a
 * lease that has ended or reached its expiry is never current again. Confined to its state machine.
 */
public final class LeaseTable {

  /**
   * A lease that has not been ended.
   *
   * @param nextPart the least blob part that the lease can still commit
   * @param renewalTime the wall time of its grant or last renewal; null before release 0.4.0
   */
  private record Entry(Lease lease, long expiryNanos, long nextPart, @Nullable Long renewalTime) {}

  /** The tokens in {@code [start, end)}, which a new token epoch skipped. */
  private record SkippedTokens(long start, long end) {}

  private record TokenState(long nextToken, List<SkippedTokens> skippedTokens) {}

  private final GroupId groupId;
  private final RecordStore records;
  private final Key leasesKey;
  private final Key tokensKey;
  private final Map<Long, Entry> entriesByToken = new HashMap<>();
  private final Map<String, Lease> leasesByResource = new HashMap<>();

  /** The {@code nextPart} of these entries can be outdated. */
  private final NavigableSet<Entry> entriesByExpiry =
      new TreeSet<>(
          Comparator.comparingLong(Entry::expiryNanos)
              .thenComparingLong(entry -> entry.lease().fenceToken()));

  private TokenState tokens;

  /** Opens the leases under which blobs are staged, in table tags 1 and 2. */
  public LeaseTable(GroupId groupId, KeyValueStore store) {
    this(groupId, store, Key.of(1), Key.of(2));
  }

  LeaseTable(GroupId groupId, KeyValueStore store, Key leasesKey, Key tokensKey) {
    this.groupId = groupId;
    this.leasesKey = leasesKey;
    this.tokensKey = tokensKey;
    records = new RecordStore(store);
    tokens = records.find(tokensKey, TokenState.class).orElse(new TokenState(1, List.of()));
    records.listPrefix(leasesKey, Entry.class).forEach(this::indexEntry);
  }

  /**
   * Grants a lease with a new token, even if {@code holder} held the resource before.
   *
   * @throws FencelineException {@code LEASE_HELD} until the resource's lease has been ended
   */
  public Lease grantLease(String resource, NodeId holder, LogTime time) {
    Lease existing = leasesByResource.get(resource);
    if (existing != null) {
      throw new FencelineException(
          ErrorCode.LEASE_HELD,
          "%s is leased to %s with fenceToken=%d"
              .formatted(resource, existing.holder(), existing.fenceToken()));
    }
    var lease = new Lease(groupId, resource, holder, tokens.nextToken());
    tokens = new TokenState(tokens.nextToken() + 1, tokens.skippedTokens());
    extendLease(lease, time);
    return lease;
  }

  public RenewLeases.Reply renewLeases(RenewLeases request, LogTime time) {
    List<Long> lostTokens = new ArrayList<>();
    for (long fenceToken : request.fenceTokens()) {
      findCurrentLease(fenceToken, time)
          .filter(lease -> lease.holder().equals(request.holder()))
          .ifPresentOrElse(lease -> extendLease(lease, time), () -> lostTokens.add(fenceToken));
    }
    return new RenewLeases.Reply(lostTokens);
  }

  /** Releases, revokes or expires a lease. Does nothing if it has ended. */
  public void endLease(long fenceToken) {
    Entry entry = entriesByToken.remove(fenceToken);
    if (entry != null) {
      entriesByExpiry.remove(entry);
      leasesByResource.remove(entry.lease().resource());
      records.delete(leasesKey.add(fenceToken));
    }
  }

  /**
   * Ends the leases that have reached their expiry, oldest first, reporting each with its expiry.
   */
  public void expireLeases(LogTime time, ObjLongConsumer<Lease> onExpired) {
    while (hasExpiredLease(time)) {
      Entry entry = entriesByExpiry.first();
      onExpired.accept(entry.lease(), entry.expiryNanos());
      endLease(entry.lease().fenceToken());
    }
  }

  /**
   * Stores the table, which is on the heap. Must be called from the state machine's {@code
   * flushState}.
   */
  public void flushState() {
    records.put(tokensKey, tokens);
    entriesByToken.forEach((fenceToken, entry) -> records.put(leasesKey.add(fenceToken), entry));
  }

  /** Returns whether the leader should log an entry that calls {@link #expireLeases}. */
  public boolean hasExpiredLease(LogTime time) {
    return !entriesByExpiry.isEmpty()
        && entriesByExpiry.first().expiryNanos() <= time.elapsedNanos();
  }

  /** Returns the wall time of a held lease's grant or last renewal. */
  public @Nullable Long findRenewalTime(long fenceToken) {
    Entry entry = entriesByToken.get(fenceToken);
    return entry == null ? null : entry.renewalTime();
  }

  public boolean isEmpty() {
    return entriesByToken.isEmpty();
  }

  /** Returns the resource's lease if it has not been ended; it can be past its expiry. */
  public Optional<Lease> findLease(String resource) {
    return Optional.ofNullable(leasesByResource.get(resource));
  }

  /** Returns the leases that have not been ended, in order of expiry. */
  public List<Lease> listLeases() {
    return entriesByExpiry.stream().map(Entry::lease).toList();
  }

  /** Returns whether the resource, holder and token of {@code lease} match an unexpired lease. */
  public boolean isCurrent(Lease lease, LogTime time) {
    return findCurrentLease(lease.fenceToken(), time).filter(lease::equals).isPresent();
  }

  /** Throws {@code STALE_FENCE_TOKEN} unless {@link #isCurrent}. */
  public void requireCurrent(Lease lease, LogTime time) {
    if (!isCurrent(lease, time)) {
      String state =
          findLease(lease.resource())
              .filter(current -> !current.equals(lease))
              .map(current ->
                  "%s holds fenceToken=%d".formatted(current.holder(), current.fenceToken()))
              .orElse("its lease has ended");
      throw new FencelineException(
          ErrorCode.STALE_FENCE_TOKEN,
          "Write to %s/%s rejected: fenceToken=%d from %s is stale; %s"
              .formatted(groupId, lease.resource(), lease.fenceToken(), lease.holder(), state));
    }
  }

  /** Answers a store's token check. */
  public List<Boolean> checkTokens(List<BlobId> blobIds, LogTime time) {
    return blobIds.stream()
        .map(blobId ->
            findCurrentLease(blobId.fenceToken(), time)
                .filter(lease -> lease.ownsBlob(blobId))
                .isPresent())
        .toList();
  }

  /**
   * Ends every lease, and skips all tokens that lost entries can have issued. The next token is at
   * least the wall time in microseconds, so two restores of one backup share no token either.
   */
  public void startTokenEpoch(LogTime time) {
    listLeases().forEach(lease -> endLease(lease.fenceToken()));
    long nextToken = Math.max(tokens.nextToken() + Lease.MIN_EPOCH_STEP, time.wallNanos() / 1_000);
    List<SkippedTokens> skippedTokens = new ArrayList<>(tokens.skippedTokens());
    skippedTokens.add(new SkippedTokens(tokens.nextToken(), nextToken));
    tokens = new TokenState(nextToken, skippedTokens);
  }

  /** Returns the group's history. {@code this} must be the table of the staging leases. */
  public GroupHistory getHistory() {
    List<Long> nextTokens = new ArrayList<>();
    tokens.skippedTokens().forEach(skipped -> nextTokens.add(skipped.start()));
    nextTokens.add(tokens.nextToken());
    return new GroupHistory(
        Lineage.read(records).historyIds(),
        nextTokens,
        tokens.skippedTokens().stream().map(SkippedTokens::end).toList());
  }

  /** Returns whether the state was restored from a backup, and awaits its first token epoch. */
  public boolean isRestorePending() {
    return Lineage.read(records).isTokenEpochPending();
  }

  /** Makes the tokens up to {@code fenceToken} count as issued and ended. */
  void consumeTokens(long fenceToken) {
    tokens = new TokenState(Math.max(tokens.nextToken(), fenceToken + 1), tokens.skippedTokens());
  }

  /** Returns the number of token epochs after the initial one. */
  int countTokenEpochs() {
    return tokens.skippedTokens().size();
  }

  /** Returns whether a token epoch has started since {@code fenceToken} was issued. */
  boolean precedesTokenEpoch(long fenceToken) {
    return !tokens.skippedTokens().isEmpty() && fenceToken < tokens.skippedTokens().getLast().end();
  }

  /**
   * Returns whether no entry has ended the token's lease. Unlike expiry, this ignores all clocks.
   */
  boolean isActive(long fenceToken) {
    return entriesByToken.containsKey(fenceToken);
  }

  GroupId getGroupId() {
    return groupId;
  }

  boolean wasIssued(long fenceToken) {
    return fenceToken < tokens.nextToken()
        && tokens.skippedTokens().stream()
            .noneMatch(skipped -> skipped.start() <= fenceToken && fenceToken < skipped.end());
  }

  /** Returns the least part that a held lease can still commit. */
  long getNextPart(long fenceToken) {
    return requireNonNull(entriesByToken.get(fenceToken)).nextPart();
  }

  void setNextPart(long fenceToken, long nextPart) {
    Entry entry = requireNonNull(entriesByToken.get(fenceToken));
    entriesByToken.put(
        fenceToken, new Entry(entry.lease(), entry.expiryNanos(), nextPart, entry.renewalTime()));
  }

  private Optional<Lease> findCurrentLease(long fenceToken, LogTime time) {
    return Optional.ofNullable(entriesByToken.get(fenceToken))
        .filter(entry -> entry.expiryNanos() > time.elapsedNanos())
        .map(Entry::lease);
  }

  private void extendLease(Lease lease, LogTime time) {
    long nextPart = isActive(lease.fenceToken()) ? getNextPart(lease.fenceToken()) : 0;
    indexEntry(
        new Entry(
            lease,
            time.elapsedNanos() + time.policy().leaseNanos(),
            nextPart,
            time.policy().recordsRenewalTimes() ? time.wallNanos() : null));
  }

  private void indexEntry(Entry entry) {
    Entry previous = entriesByToken.put(entry.lease().fenceToken(), entry);
    if (previous != null) {
      entriesByExpiry.remove(previous);
    }
    entriesByExpiry.add(entry);
    leasesByResource.put(entry.lease().resource(), entry.lease());
  }
}
