package io.fenceline.worker.bars;

import io.fenceline.core.Times;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.gate.RunMode;
import io.fenceline.worker.task.TaskContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Collects the bar blocks for a prefix of a task's windows, in bounded memory. Thread-safe. */
public final class BarLoader {
  /** Bounds how long one task can keep others waiting for the scan threads. */
  private static final int MAX_PENDING_GROUP_COUNT = 32;

  /** A stream that is further behind shares its scans among the workers, as a batch run does. */
  private static final int MAX_URGENT_WINDOW_COUNT = 120;

  /** The size of a bar of 8,192 keys, which is assumed until a block has arrived. */
  private static final long ASSUMED_BAR_BYTE_COUNT = 64 << 10;

  /** When scans are slow, a task commits a prefix well before its recovery deadline. */
  private static final long MAX_LOAD_NANOS = 5 * Times.SECOND;

  /** The bars of the windows up to {@code lastWindow}, with their lookback. */
  public record LoadedBars(BarSource source, long lastWindow) {}

  private final BarService service;
  private final long maxByteCount;

  /** {@code maxByteCount} limits the blocks that a task holds beyond those that it must have. */
  public BarLoader(BarService service, long maxByteCount) {
    this.service = service;
    this.maxByteCount = maxByteCount;
  }

  /** Loads from {@code firstWindow} to a window at or before {@code maxLastWindow}. */
  public LoadedBars loadBars(
      TaskContext task,
      Map<String, List<SegmentRef>> segments,
      long firstWindow,
      long maxLastWindow) {
    Plan plan = task.getPlan();
    List<BarBlockGroup> groups =
        BarBlockPlanner.planGroups(plan, segments, firstWindow, maxLastWindow);
    boolean isNearPresent =
        task.getRun().mode() == RunMode.LIVE
            && maxLastWindow - firstWindow < MAX_URGENT_WINDOW_COUNT;
    List<List<BarBlock>> blocks =
        loadPrefix(task, groups, plan.getSchedule().getLastBarOfWindow(firstWindow), isNearPresent);
    long lastWindow = maxLastWindow;
    if (blocks.size() < groups.size()) {
      long firstMissingBar = groups.get(blocks.size()).extent().firstBar();
      lastWindow =
          plan.getSchedule().findWindowAtOrBefore(plan.getSchedule().getBarStart(firstMissingBar));
    }
    return new LoadedBars(
        new BlockBarSource(plan, groups.subList(0, blocks.size()), blocks), lastWindow);
  }

  private List<List<BarBlock>> loadPrefix(
      TaskContext task, List<BarBlockGroup> groups, long lastRequiredBar, boolean isNearPresent) {
    List<List<BarBlock>> blocks = new ArrayList<>();
    Queue<List<CompletableFuture<BarBlock>>> pendingGroups = new ArrayDeque<>();
    long byteCount = 0;
    long startNanos = System.nanoTime();
    while (true) {
      int nextIndex = blocks.size() + pendingGroups.size();
      if (nextIndex < groups.size()
          && pendingGroups.size() < MAX_PENDING_GROUP_COUNT
          && byteCount < maxByteCount) {
        BarBlockGroup group = groups.get(nextIndex);
        boolean isRequired = group.extent().firstBar() <= lastRequiredBar;
        pendingGroups.add(
            isNearPresent
                ? service.getLocalBlocks(task.getRun().flow(), group, true)
                : service.getBlocks(
                    task.getRun().flow(), group, isRequired && task.isRecovering()));
        byteCount += isRequired ? 0 : estimateByteCount(group);
      } else if (pendingGroups.isEmpty()
          || (System.nanoTime() - startNanos > MAX_LOAD_NANOS
              && groups.get(blocks.size()).extent().firstBar() > lastRequiredBar
              && !pendingGroups.element().stream().allMatch(CompletableFuture::isDone))) {
        return blocks;
      } else {
        BarBlockGroup group = groups.get(blocks.size());
        blocks.add(pendingGroups.remove().stream().map(block -> awaitBlock(task, block)).toList());
        if (group.extent().firstBar() > lastRequiredBar) {
          byteCount += blocks.getLast().stream().mapToLong(BarBlock::getByteCount).sum();
          byteCount -= estimateByteCount(group);
        }
      }
    }
  }

  private BarBlock awaitBlock(TaskContext task, CompletableFuture<BarBlock> pendingBlock) {
    BarBlock block = task.awaitWork(pendingBlock, service::getProgressCount);
    task.addProgress(block.getByteCount());
    return block;
  }

  private static long estimateByteCount(BarBlockGroup group) {
    return ASSUMED_BAR_BYTE_COUNT * group.extent().barCount() * group.aggregates().size();
  }
}
