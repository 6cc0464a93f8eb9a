package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.StoredCheckpoint;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Ack;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps a bounded number of checkpoints of each flow with states. Any of them can be computed
 * again, so a flow that has too many loses the one that shortens its replays least.
 */
record CheckpointCommands(GateState state, TaskTransitions transitions) {
  static List<StoredCheckpoint> listCheckpoints(GateState state, ContentHash flowId) {
    return state.records.listPrefix(GateKeys.CHECKPOINTS.add(flowId), StoredCheckpoint.class);
  }

  Ack commitCheckpoint(GateCommand.CommitCheckpoint commit, LogTime time) {
    Task task = transitions.requireLeasedTask(commit.lease(), time);
    Run run = state.runs.requireRun(task.runId());
    ContentHash flowId = run.getFlowId();
    Key key = createKey(flowId, commit.window());
    if (state.records.find(key, StoredCheckpoint.class).isEmpty()) {
      state.blobs.commitBlobs(commit.lease(), commit.listBlobs(), time);
      var checkpoint =
          new StoredCheckpoint(
              commit.window(),
              commit.blob().toBlobRef(),
              commit.countsBytes() ? run.spec.owner() : null);
      state.records.put(key, checkpoint);
      countBytes(checkpoint, 1);
      List<StoredCheckpoint> checkpoints = listCheckpoints(state, flowId);
      if (checkpoints.size() > Math.max(2, commit.maxCount())) {
        deleteDensestCheckpoint(flowId, checkpoints, commit.window());
      }
    }
    // Each attempt of a recomputation begins at the start, so a checkpoint is no progress for it.
    if (!run.spec.recompute()) {
      transitions.recordCheckpoint(task, time);
    }
    return Ack.INSTANCE;
  }

  /**
   * Keeps the oldest, the newest, and that of {@code addedWindow}, from which a retry continues.
   */
  private void deleteDensestCheckpoint(
      ContentHash flowId, List<StoredCheckpoint> checkpoints, long addedWindow) {
    IntStream.range(1, checkpoints.size() - 1)
        .filter(index -> checkpoints.get(index).window() != addedWindow)
        .boxed()
        .min(
            Comparator.comparingLong(
                index -> checkpoints.get(index + 1).window() - checkpoints.get(index - 1).window()))
        .map(checkpoints::get)
        .ifPresent(checkpoint -> {
          state.records.delete(createKey(flowId, checkpoint.window()));
          state.blobs.retireBlob(checkpoint.blob().blobId());
          countBytes(checkpoint, -1);
        });
  }

  private void countBytes(StoredCheckpoint checkpoint, long sign) {
    if (checkpoint.owner() != null) {
      state.counters.resultBytesByOwner.merge(
          checkpoint.owner(), sign * checkpoint.blob().byteCount(), Long::sum);
    }
  }

  private static Key createKey(ContentHash flowId, long window) {
    return GateKeys.CHECKPOINTS.add(flowId).add(window);
  }
}
