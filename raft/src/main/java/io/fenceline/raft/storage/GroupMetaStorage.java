package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fenceline.core.Codec;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.Key;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One replica's term, vote and recovery marker in the {@link LogDatabase}. Thread-safe. */
public final class GroupMetaStorage implements RaftMetaStorage {
  private record Vote(long term, @Nullable String candidate) {}

  private final LogDatabase database;
  private final BooleanSupplier canVote;
  private final Key voteKey;
  private final Key epochMarkerKey;
  private volatile Vote vote;

  /** While {@code canVote} gives false, a vote fails and only its term is stored. */
  public GroupMetaStorage(LogDatabase database, GroupId groupId, BooleanSupplier canVote) {
    this.canVote = canVote;
    this.database = database;
    voteKey = Key.of(4).add(groupId.index());
    epochMarkerKey = Key.of(5).add(groupId.index());
    vote =
        database
            .find(voteKey)
            .map(bytes -> Codec.decode(bytes, Vote.class))
            .orElse(new Vote(0, null));
  }

  /** Returns whether a forced recovery has begun and its token epoch is not yet committed. */
  public boolean isTokenEpochPending() {
    return database
        .find(epochMarkerKey)
        .filter(bytes -> Codec.decode(bytes, Boolean.class))
        .isPresent();
  }

  public void setTokenEpochPending(boolean isPending) {
    database.writeDurably(batch -> batch.put(epochMarkerKey.getBytes(), Codec.encode(isPending)));
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public long getTerm() {
    return vote.term();
  }

  @Override
  public PeerId getVotedFor() {
    String candidate = vote.candidate();
    return candidate == null ? PeerId.emptyPeer() : PeerId.parsePeer(candidate);
  }

  @Override
  public synchronized boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public synchronized boolean setVotedFor(PeerId candidate) {
    return setTermAndVotedFor(getTerm(), candidate);
  }

  @Override
  public synchronized boolean setTermAndVotedFor(long term, PeerId candidate) {
    boolean isRefused = !candidate.isEmpty() && !canVote.getAsBoolean();
    var newVote = new Vote(term, candidate.isEmpty() || isRefused ? null : candidate.toString());
    database.writeDurably(batch -> batch.put(voteKey.getBytes(), Codec.encode(newVote)));
    vote = newVote;
    return !isRefused;
  }
}
