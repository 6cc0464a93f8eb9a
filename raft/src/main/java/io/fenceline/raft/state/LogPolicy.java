package io.fenceline.raft.state;

import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.lease.Lease;

/**
 * The rules and limits under which a command is applied. The leader logs them with each command, so
 * a release that changes {@link #CURRENT} cannot change the outcome of an earlier command.
 *
 * @param featureLevel a {@link FeatureLevel}
 */
public record LogPolicy(
    int featureLevel,
    long leaseNanos,
    Recovery recovery,
    RollUps rollUps,
    GateLimits gate,
    CatalogLimits catalog)
    implements ReleasedRules {
  /**
   * What releases 0.1.0 to 0.3.0 applied without logging it. Part of the format: never change it.
   */
  public static final LogPolicy RELEASE_0_3 =
      new LogPolicy(
          FeatureLevel.RELEASE_0_3,
          10 * Times.SECOND,
          new Recovery(55 * Times.SECOND, 3, 10),
          new RollUps(128, 16 << 20, 8, 16, 0),
          new GateLimits(10_000, 32 << 20, 4, 4_096),
          new CatalogLimits(10_000, 4_096, 4 << 20, 16, 256, Times.DAY));

  /**
   * What release 0.6.0 logs. This release does too until {@code cluster upgrade}, so that 0.6.0 can
   * apply its commands.
   */
  public static final LogPolicy PREVIOUS =
      new LogPolicy(
          FeatureLevel.RELEASE_0_6,
          Lease.DURATION.toNanos(),
          RELEASE_0_3.recovery,
          new RollUps(128, 16 << 20, 8, 16, 32),
          RELEASE_0_3.gate,
          new CatalogLimits(10_000, 4_096, RegistryEntry.MAX_VALUE_BYTE_COUNT, 16, 256, Times.DAY));

  /** What this release logs in a new cluster, and after {@code cluster upgrade}. */
  public static final LogPolicy CURRENT =
      new LogPolicy(
          FeatureLevel.CURRENT,
          PREVIOUS.leaseNanos,
          PREVIOUS.recovery,
          PREVIOUS.rollUps,
          PREVIOUS.gate,
          PREVIOUS.catalog);

  /**
   * When an interrupted task fails.
   *
   * @param timeoutNanos leaves part of the promised 60 s for an election and for logging the
   *     failure
   * @param maxLostLeaseCount stops a task that crashes its workers from crashing all of them
   */
  public record Recovery(long timeoutNanos, int maxErrorCount, int maxLostLeaseCount) {}

  /**
   * When a stream's publications are merged.
   *
   * @param minPartCount a full backlog of fewer publications is large enough, and is not rewritten
   * @param maxTaskCount bounds the tasks of a stream whose roll-ups find no worker
   * @param maxRollUpCount this many roll-ups are merged again; 0 before release 0.6.0, which never
   *     did that
   */
  public record RollUps(
      int maxBacklogPartCount,
      long maxBacklogByteCount,
      int minPartCount,
      int maxTaskCount,
      int maxRollUpCount) {}

  /**
   * The limits of one gate shard.
   *
   * @param maxOpaqueByteCount for the definitions and metadata of all running runs
   * @param maxComparedPublicationCount the most publications whose hashes a commit is compared with
   * @param retainedFencedAttemptCount the ended attempts whose rejections the history can attribute
   */
  public record GateLimits(
      int maxRunningRunCount,
      long maxOpaqueByteCount,
      int maxComparedPublicationCount,
      int retainedFencedAttemptCount) {}

  /**
   * The limits of the catalog.
   *
   * @param maxEntryByteCount for the value of a registry entry
   * @param retainedRequestCount the writes of a registry entry whose repeats are recognized
   * @param retainedBatchCount the batches of a producer whose repeats are recognized
   * @param producerTimeoutNanos the silence after which a producer counts as closed
   */
  public record CatalogLimits(
      int maxDatasetCount,
      int maxColumnCount,
      int maxEntryByteCount,
      int retainedRequestCount,
      int retainedBatchCount,
      long producerTimeoutNanos) {}

  /** Tells whether a run records when it was released or retried. */
  public boolean tracesRuns() {
    return isAtLeast(FeatureLevel.RELEASE_0_6);
  }

  /** Whether a recovery deadline includes the time without a leader before its lease expired. */
  public boolean countsDeadlineFromRenewal() {
    return isAtLeast(FeatureLevel.RELEASE_0_6);
  }

  @Override
  public boolean isAtLeast(int minFeatureLevel) {
    return featureLevel >= minFeatureLevel;
  }

  /** Whether a dataset has a stated frontier apart from its frontier, instead of a hold. */
  public boolean separatesFrontiers() {
    return isAtLeast(FeatureLevel.RELEASE_0_6);
  }

  /** Whether a later command of a lower level is applied under this policy instead. */
  public boolean keepsFeatureLevel() {
    return isAtLeast(FeatureLevel.RELEASE_0_6);
  }

  /** Whether the runs of a shard share the parts that their definitions have in common. */
  public boolean sharesDefinitions() {
    return isAtLeast(FeatureLevel.RELEASE_0_6);
  }

  /** Whether the catalog stores each revert's target, and the version of what reverts dropped. */
  public boolean recordsRevertTargets() {
    return isAtLeast(FeatureLevel.RELEASE_0_6);
  }
}
