package io.fenceline.store.tier;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.blob.ObjectStorage.Revision;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.tier.OwnerChange;
import io.fenceline.protocol.tier.OwnerState;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.protocol.tier.TierQuery;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of a cluster and the images of its disks owns one group's objects. The owner logs a
 * token and then writes it into the bucket's marker, by compare-and-set.
 *
 * <p>Invariant: an object is deleted only after the marker has a token that was logged after its
 * verdict. A state that references the object lacks that token, and is superseded. Thread-safe.
 */
final class BucketOwnership {
  private static final Logger LOGGER = LoggerFactory.getLogger(BucketOwnership.class);
  private static final int HALT_EXIT_CODE = 70;
  private static final Duration REPLICATION_POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_REPLICATION_POLL_COUNT = 6;
  private static final int MAX_RECLAIM_ATTEMPT_COUNT = 10;
  private static final OwnerMarker MISSING_MARKER = new OwnerMarker(-1, 0, 0);

  /** {@code revision} is null if the bucket has no marker. */
  private record Observation(OwnerState state, OwnerMarker marker, @Nullable Revision revision) {
    boolean isMarkerCurrent() {
      return marker.token() == state.token();
    }

    boolean isSuperseded() {
      return revision != null && !marker.belongsTo(state);
    }
  }

  private final GroupClient groupClient;
  private final GroupId groupId;
  private final Bucket bucket;
  private final Runnable bucketCheck;
  private volatile boolean hasBeenOwner;
  private volatile boolean hasReadFailed;
  private volatile @Nullable Long supersededNanos;

  /** {@code bucketCheck} throws if {@code bucket} is not the one with the cluster's objects. */
  BucketOwnership(GroupClient groupClient, GroupId groupId, Bucket bucket, Runnable bucketCheck) {
    this.groupClient = groupClient;
    this.groupId = groupId;
    this.bucket = bucket;
    this.bucketCheck = bucketCheck;
  }

  /** Returns whether this process has verified the marker, or has failed to read it. */
  boolean isChecked() {
    return hasBeenOwner || hasReadFailed;
  }

  /** Returns the monotonic time since which the marker has been another cluster's. */
  @Nullable Long findSupersededNanos() {
    return supersededNanos;
  }

  /**
   * Throws {@code INVALID_STATE} if the group is superseded. If it has been since this process
   * started, halts the process instead.
   */
  void verifyOwner() {
    observeOwnMarker();
  }

  void advanceToken() {
    advanceToken(fetchStatus().history());
  }

  /**
   * Returns whether the objects that were declared dead since {@code history} was read may be
   * deleted: the marker has a later token, and so has every voter.
   */
  boolean advanceToken(GroupHistory history) {
    Observation observation = observeOwnMarker();
    if (observation.state().namespace() == null) {
      return false;
    }
    boolean isNewMarker = observation.revision() == null;
    if (isNewMarker) {
      bucketCheck.run();
      // A token is issued only after a marker was written, so an operator has deleted it.
      if (observation.state().token() != 0) {
        takeOwnership(observation, listObjects());
      }
    }
    if (!observation.isMarkerCurrent()) {
      writeMarker(observation, observation.state(), false);
      observation = observeOwnMarker();
      if (!observation.isMarkerCurrent()) {
        return false;
      }
    }
    OwnerState state =
        groupClient.call(
            new TierCommand.AdvanceOwnerToken(groupId, observation.state().token(), isNewMarker));
    boolean isReplicated = awaitReplication(history);
    // A forced recovery during the call can have changed the state that was verified.
    return state.previousToken() == observation.state().token()
        && Objects.equals(observation.state().namespace(), state.namespace())
        && writeMarker(observation, state, isReplicated)
        && isReplicated;
  }

  GroupStatus fetchStatus() {
    return groupClient.call(new GetGroupStatus(groupId));
  }

  /** Ends the alert of a takeover after the deletion delay, or after 7 days without one. */
  void updateOwnerChange(TierSettings settings) {
    OwnerState state = fetchState();
    OwnerChange change = state.change();
    if (change == null) {
      return;
    }
    if (change.isSuperseded()) {
      // An operator has put one of this group's markers back.
      takeOwnership(observeOwnMarker(), listObjects());
    } else if (settings.hasOwnerAlertExpired(change.bucketTime(), bucket.fetchTime())) {
      groupClient.call(new TierCommand.SetOwnerChange(groupId, state.token(), null));
    }
  }

  /** Unlike {@link #verifyOwner}, changes nothing. */
  boolean isSuperseded() {
    return observeMarker().isSuperseded();
  }

  /** The group must have a namespace. */
  ObjectInventory listObjects() {
    return ObjectInventory.listObjects(
        groupClient, bucket, groupId, requireNonNull(fetchState().namespace()));
  }

  /** Replaces a copy's marker, which supersedes that copy. It can then delete no object. */
  void reclaimMarker(ObjectInventory inventory) {
    for (int attemptCount = 0; attemptCount < MAX_RECLAIM_ATTEMPT_COUNT; attemptCount++) {
      Observation observation = observeMarker();
      if (observation.isSuperseded()) {
        takeOwnership(observation, inventory);
        observation = observeMarker();
      }
      // A copy that has had a forced recovery compares only the replicated token.
      if (!observation.isSuperseded() && writeMarker(observation, observation.state(), true)) {
        return;
      }
      Futures.sleep(REPLICATION_POLL_INTERVAL);
    }
    throw new FencelineException(
        ErrorCode.UNAVAILABLE,
        "The owner marker of %s changed during each of %d attempts. Stop the copy, and repeat the command"
            .formatted(groupId, MAX_RECLAIM_ATTEMPT_COUNT));
  }

  private void takeOwnership(Observation observation, ObjectInventory inventory) {
    groupClient.call(
        new TierCommand.TakeOwnership(
            groupId,
            observation.state().token(),
            observation.isSuperseded() ? observation.marker().token() : null,
            inventory.maxFenceToken(),
            bucket.fetchTime()));
  }

  private OwnerState fetchState() {
    return groupClient.call(new TierQuery.GetOwnerState(groupId));
  }

  private Observation observeOwnMarker() {
    Observation observation = observeMarker();
    if (observation.isSuperseded()) {
      throw reportSupersession(observation);
    }
    hasBeenOwner = true;
    supersededNanos = null;
    return observation;
  }

  private Observation observeMarker() {
    OwnerState state = fetchState();
    while (true) {
      Observation observation = readMarker(state);
      if (!observation.isSuperseded()) {
        return observation;
      }
      // Another store of this cluster can have advanced the token between the two reads.
      state = fetchState();
      if (state.equals(observation.state())) {
        return observation;
      }
    }
  }

  private Observation readMarker(OwnerState state) {
    try {
      Revision revision = state.namespace() == null ? null : bucket.findRevision(formatKey(state));
      if (revision == null) {
        return new Observation(state, MISSING_MARKER, null);
      }
      OwnerMarker marker =
          OwnerMarker.parseText(revision.text())
              .orElseThrow(() ->
                  new FencelineException(
                      ErrorCode.CORRUPT_DATA,
                      "The owner marker %s is corrupt. Delete it if no copy of this cluster has run"
                          .formatted(bucket.formatUrl(formatKey(state)))));
      return new Observation(state, marker, revision);
    } catch (RuntimeException e) {
      hasReadFailed = true;
      throw e;
    }
  }

  private boolean writeMarker(Observation replaced, OwnerState state, boolean isReplicated) {
    var marker =
        new OwnerMarker(
            state.token(),
            isReplicated ? state.token() : replaced.marker().replicatedToken(),
            state.recoveryCount());
    return bucket.replaceRevision(formatKey(state), replaced.revision(), marker.formatText());
  }

  private String formatKey(OwnerState state) {
    return ObjectKeys.formatOwnerKey(groupId, requireNonNull(state.namespace()));
  }

  /** The group records the fact, so that the gateways raise the alert while no store runs. */
  private FencelineException reportSupersession(Observation observation) {
    OwnerState state = observation.state();
    if (state.change() == null || !state.change().isSuperseded()) {
      long markerTime = Times.toNanos(requireNonNull(observation.revision()).modifiedTime());
      groupClient.call(
          new TierCommand.SetOwnerChange(
              groupId, state.token(), new OwnerChange(true, markerTime)));
    }
    String message =
        "This cluster is superseded: a copy of it, or the original of which it is an image, has written %s since. If that cluster has --delete-after, it then deletes objects of this one. If this one is the original, stop the other and run `fenceline cluster reclaim-bucket` now"
            .formatted(bucket.formatUrl(formatKey(state)));
    if (!hasBeenOwner) {
      LOGGER.error(message);
      Runtime.getRuntime().halt(HALT_EXIT_CODE);
    }
    if (supersededNanos == null) {
      supersededNanos = System.nanoTime();
    }
    return new FencelineException(ErrorCode.INVALID_STATE, message);
  }

  /**
   * Returns whether every voter has the entries that followed {@code history}. A forced recovery
   * could otherwise undo them.
   */
  private boolean awaitReplication(GroupHistory history) {
    GroupStatus status = fetchStatus();
    long verdictIndex = status.committedIndex();
    for (int pollCount = 0;
        pollCount < MAX_REPLICATION_POLL_COUNT && status.replicatedIndex() < verdictIndex;
        pollCount++) {
      Futures.sleep(REPLICATION_POLL_INTERVAL);
      status = fetchStatus();
    }
    return status.replicatedIndex() >= verdictIndex
        && status.history().firstTokens().equals(history.firstTokens());
  }
}
