package io.fenceline.raft.state;

import io.fenceline.protocol.cluster.FeatureLevel;

/**
 * The rules that releases up to 0.5.0 added to the state machines, each with its {@link
 * FeatureLevel}. They replay stored logs, so none may change.
 */
public interface ReleasedRules {
  boolean isAtLeast(int minFeatureLevel);

  default boolean recordsImportDetails() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean storesRepeatRules() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean capsDefaultFrontier() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean recordsRenewalTimes() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean verifiesReceiptsBeforeLogging() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean countsResultBytes() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean countsWindowsAtPublication() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean restartsStreamsAtDeadline() {
    return isAtLeast(FeatureLevel.RELEASE_0_4);
  }

  default boolean reservesAssignedIds() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean checksResumedSessions() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean checksFeedConflicts() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean endsHoldAtOpen() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean checksReadSchema() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean restoresSettingsAtRevert() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean recordsLastImport() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean tracksRecordIds() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean tracksPreviousOwners() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean limitsSnapshotSchemas() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean tracksUserTokenEpochs() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean checksKeySetVersion() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean keepsStoresAtRecovery() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean recordsInterruptedMoves() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean countsOnlyNewResultBytes() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean restartsStatefulTasksAtDeadline() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean exemptsDrainsFromLostLeases() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean endsRecoveryOfCopies() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean resetsFailuresAtCheckpoint() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean indexesFailedStreams() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean reservesRunCapacity() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean assignsHistoryId() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }

  default boolean recordsLogCutoffs() {
    return isAtLeast(FeatureLevel.RELEASE_0_5);
  }
}
