package io.fenceline.store.tier;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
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
  private static final OwnerMarker MISSING_MARKER = new OwnerMarker(-1, 0, 0);

  /** {@code revision} is null if the bucket has no marker. */
  private record Observation(
      OwnerState state, OwnerMarker marker, Bucket.@Nullable Revision revision) {
    boolean isMarkerCurrent() {
      return marker.token() == state.token();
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

  private Observation observeOwnMarker() {
    OwnerState state = groupClient.call(new TierQuery.GetOwnerState(groupId));
    while (true) {
      Observation observation = readMarker(state);
      if (observation.revision() == null || observation.marker().belongsTo(state)) {
        hasBeenOwner = true;
        supersededNanos = null;
        return observation;
      }
      // Another store of this cluster can have advanced the token between the two reads.
      state = groupClient.call(new TierQuery.GetOwnerState(groupId));
      if (state.equals(observation.state())) {
        throw reportSupersession(state);
      }
    }
  }

  private Observation readMarker(OwnerState state) {
    try {
      Bucket.Revision revision =
          state.namespace() == null ? null : bucket.findRevision(formatKey(state));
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

  private FencelineException reportSupersession(OwnerState state) {
    String message =
        "This cluster is superseded: a copy of it, or the original of which it is an image, has used the bucket since, and may have deleted objects of %s. Start that cluster instead, or restore a backup. If it will never run with this prefix again, and you accept the loss of those objects, delete %s and the other groups' markers beside it"
            .formatted(groupId, bucket.formatUrl(formatKey(state)));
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
