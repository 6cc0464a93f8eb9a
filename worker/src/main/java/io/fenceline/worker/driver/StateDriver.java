package io.fenceline.worker.driver;

import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.StoredCheckpoint;
import io.fenceline.worker.task.TaskContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a flow with states from its nearest checkpoint. The other driver computes the windows
 * between that and the task's first one like any others, and the output discards them.
 */
public record StateDriver(FlowClient flows, BlobClient blobs, Driver driver) implements Driver {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateDriver.class);

  @Override
  public void computeWindows(TaskContext task) {
    if (task.getPlan().hasStates()) {
      Checkpoint evaluated = task.getStates().getCheckpoint(task.getPlan());
      // A window whose append has failed must be evaluated again.
      if (evaluated.window() >= task.getOutput().getNextNewWindow()
          || !canResume(task, evaluated)) {
        task.getStates().reset();
      }
      if (!task.getRun().recompute()) {
        loadNearestCheckpoint(task);
      }
      task.getOutput().rewindTo(task.getStates().getCheckpoint(task.getPlan()).window() + 1);
    }
    driver.computeWindows(task);
  }

  /**
   * A calendar change can lengthen a plan's history. Only the groups' rows before language version
   * 6 then read bars that an earlier checkpoint lacks.
   */
  private static boolean canResume(TaskContext task, Checkpoint checkpoint) {
    Plan plan = task.getPlan();
    return plan.getRowKeyIds().isEmpty()
        || checkpoint.hasWholeHistory(plan)
        || FlowDefinition.decode(task.getRun().flow().definition()).formatVersion()
            >= LanguageVersion.V6.getNumber();
  }

  private void loadNearestCheckpoint(TaskContext task) {
    long knownWindow = task.getStates().getCheckpoint(task.getPlan()).window();
    for (StoredCheckpoint stored : flows.listCheckpoints(task.getPlan().getFlowId()).reversed()) {
      if (stored.window() > knownWindow && stored.window() < task.getOutput().getNextNewWindow()) {
        try {
          Checkpoint checkpoint = Checkpoint.decode(blobs.read(stored.blob()));
          if (canResume(task, checkpoint)) {
            task.getStates().moveTo(checkpoint);
            return;
          }
        } catch (FencelineException e) {
          if (!e.getErrorCode().isMissingBlob() && e.getErrorCode() != ErrorCode.CORRUPT_DATA) {
            throw e;
          }
          LOGGER.info(
              "Run {} tries an earlier checkpoint: {}", task.getRun().runId(), e.getMessage());
        }
      }
    }
  }
}
