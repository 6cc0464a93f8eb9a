package io.fenceline.worker.driver;

import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.engine.bars.live.PrivateAggregator;
import io.fenceline.worker.task.TaskContext;

/**
 * Runs a live stream that reads other flows as a replay of inputs that are still growing. It shares
 * no aggregator, because which upstream windows are published depends on where a stream starts.
 */
public record ChainDriver(ReplayDriver replay, FlowClient flows, Driver datasetDriver)
    implements Driver {

  @Override
  public void computeWindows(TaskContext task) {
    if (!task.getPlan().hasUpstream()) {
      datasetDriver.computeWindows(task);
      return;
    }
    LiveDriver.checkCalendar(task);
    long startTime =
        PrivateAggregator.findStartTime(
            task.getPlan().getSchedule(), task.getOutput().getNextWindow());
    replay.computeWindows(
        task,
        new InputTails(task, replay.inputs(), flows, startTime),
        task.getOutput().getLastWindow());
  }
}
