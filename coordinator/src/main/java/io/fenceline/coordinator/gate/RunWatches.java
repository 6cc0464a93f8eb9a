package io.fenceline.coordinator.gate;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.GateBatch.ReadRuns;
import io.fenceline.protocol.gate.GateBatch.ReadyPage;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The waiting {@link ReadRuns} requests of one shard. As in {@link LongPolls}, a request waits only
 * after a linearizable read. Confined to the shard's group lock.
 */
final class RunWatches implements GroupListener<GateMachine> {
  private static final int MAX_WATCH_COUNT = 10_000;

  private record Watch(
      List<ReadRun> reads, long deadlineNanos, CompletableFuture<List<ReadyPage>> reply) {}

  private final List<Watch> watches = new ArrayList<>();

  CompletableFuture<List<ReadyPage>> readRuns(GateMachine machine, ReadRuns request, LogTime now) {
    if (watches.size() >= MAX_WATCH_COUNT) {
      throw new FencelineException(
          ErrorCode.OVERLOADED, "The shard has %d waiting batches".formatted(watches.size()));
    }
    long waitNanos =
        Math.clamp(request.waitMillis(), 0, GateQuery.MAX_WAIT.toMillis()) * Times.MILLISECOND;
    var watch =
        new Watch(request.reads(), now.elapsedNanos() + waitNanos, new CompletableFuture<>());
    if (!tryAnswer(watch, machine.getState(), now)) {
      watches.add(watch);
    }
    return watch.reply();
  }

  /** Answers the requests that are ready or have expired. */
  void answerWatches(GateMachine machine, LogTime now) {
    for (Watch watch : List.copyOf(watches)) {
      tryAnswer(watch, machine.getState(), now);
    }
    watches.removeIf(watch -> watch.reply().isDone());
  }

  @Override
  public void onEntriesApplied(GateMachine machine, LogTime now) {
    answerWatches(machine, now);
  }

  @Override
  public void onLeadershipLost() {
    var failure =
        new FencelineException(ErrorCode.NOT_LEADER, "This coordinator no longer leads the shard");
    List<Watch> closing = List.copyOf(watches);
    watches.clear();
    closing.forEach(watch -> watch.reply().completeExceptionally(failure));
  }

  private static boolean tryAnswer(Watch watch, GateState state, LogTime now) {
    List<ReadyPage> pages = new ArrayList<>();
    try {
      for (int index = 0; index < watch.reads().size(); index++) {
        ReadRun read = watch.reads().get(index);
        if (GateReader.findAwaitedFlow(state, read).isEmpty()) {
          pages.add(new ReadyPage(index, (RunPage) GateReader.evaluateQuery(state, read)));
        }
      }
    } catch (FencelineException e) {
      return watch.reply().completeExceptionally(e);
    }
    return (!pages.isEmpty() || watch.deadlineNanos() <= now.elapsedNanos())
        && watch.reply().complete(pages);
  }
}
