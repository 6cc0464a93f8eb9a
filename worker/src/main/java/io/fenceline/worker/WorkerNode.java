package io.fenceline.worker;

import io.fenceline.cluster.HostMonitor;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.AttachmentReader;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.SchedulerRequest.LiveMemory;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.worker.bars.BarLoader;
import io.fenceline.worker.bars.BlockService;
import io.fenceline.worker.driver.BatchDriver;
import io.fenceline.worker.driver.ChainDriver;
import io.fenceline.worker.driver.Driver;
import io.fenceline.worker.driver.LiveDriver;
import io.fenceline.worker.driver.ReplayDriver;
import io.fenceline.worker.driver.StateDriver;
import io.fenceline.worker.input.FlowSegments;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.input.ManifestCache;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.input.SegmentCache;
import io.fenceline.worker.live.LiveInputs;
import io.fenceline.worker.live.ViewMemory;
import io.fenceline.worker.memory.IdleHeap;
import io.fenceline.worker.memory.WorkerMemory;
import io.fenceline.worker.session.TaskAttempt;
import io.fenceline.worker.session.WorkerSession;
import io.fenceline.worker.task.BatchThreads;
import io.fenceline.worker.task.SharedThreads;
import io.fenceline.worker.task.TaskThreads;
import io.fenceline.worker.task.ThreadPools;
import io.fenceline.worker.warmup.WorkerWarmUp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A worker: computes the tasks and streams that the scheduler assigns to it, each on a thread of
 * its own. All its state is a cache, so losing it costs only time.
 */
public final class WorkerNode implements AutoCloseable {
  private final WorkerWarmUp warmUp;
  private final TaskThreads taskThreads = new TaskThreads();
  private final WorkerMemory memory;
  private final BlockService blockService;
  private final LiveInputs liveInputs;
  private final TaskRunner runner;
  private final WorkerSession session;

  private final List<PeriodicTask> maintenanceTasks = new ArrayList<>();
  private boolean isClosed;

  private WorkerNode(NodeContext context, WorkerOptions options) {
    warmUp = new WorkerWarmUp(new ScratchMemory(context.getDataDirectory()));
    HostMonitor hostMonitor = HostMonitor.register(context.getMetrics());
    var plans =
        new PlanCache(
            new TreeScorers(
                new AttachmentReader(new CatalogClient(context), new BlobClient(context))
                    ::readBlobs));

    memory = new WorkerMemory(context, options);
    memory.getDiskCache().adjustLimit();
    InputServices inputs = createInputServices(context, memory, MemoryUse.SMALL_SEGMENTS);
    // Downloads for the feed must not queue behind those of research. They share the caches.
    InputServices feedInputs = createInputServices(context, memory, MemoryUse.FEED_SEGMENTS);
    blockService = new BlockService(context, plans, inputs, memory, options);
    var barLoader =
        new BarLoader(blockService, inputs, memory.getBlockByteLimit() / 2 / options.slotCount());
    var liveRecords = new ViewMemory(MemoryUse.RECENT_RECORDS.getLimit());
    liveInputs = new LiveInputs(context, feedInputs, plans, liveRecords, memory.getPool());
    var batchDriver = new BatchDriver(barLoader);
    runner =
        new TaskRunner(
            plans,
            new CalendarClient(inputs.catalog()),
            new FlowClient(context),
            context.getTimeSource(),
            inputs.manifests(),
            memory.getPool(),
            createDrivers(inputs, new FlowClient(context), batchDriver, liveInputs, liveRecords));
    PeerCalls.register(context);
    session =
        WorkerSession.start(
            context,
            () ->
                new WorkerCapacity(
                    options.slotCount(),
                    Math.max(0, memory.getPool().getLimit() - liveInputs.getReservedByteCount()),
                    Set.of(Plan.KERNEL_VERSION),
                    options.host(),
                    hostMonitor.isHostSlow(),
                    memory.getPool().getExclusiveByteCount()),
            streamBytes ->
                context.isAtLeast(FeatureLevel.RELEASE_0_7)
                    ? new LiveMemory(
                        memory.getPool().getLimit(),
                        liveInputs.getReservedByteCount(),
                        liveInputs.getEvictableByteCount(),
                        streamBytes)
                    : null,
            this::startAttempt);
    context
        .getMetrics()
        .registerGauge(
            "downloaded_segment_bytes",
            () ->
                inputs.segments().getDownloadedByteCount()
                    + feedInputs.segments().getDownloadedByteCount());
    context
        .getMetrics()
        .registerGauge(
            NodeStatus.SPARE_METRIC, () -> session.isSpare().orElse(options.hasSpares()) ? 1 : 0);
    context.getMetrics().registerGauge(NodeContext.HOST_CORES_METRIC, options.host()::coreCount);
    context.getMetrics().registerGauge("started_attempt_count", session::getStartedAttemptCount);

    context.getMetrics().registerGauge("attempt_count", session::getAttemptCount);
    context
        .getMetrics()
        .registerGauge(
            "is_drained", () -> context.isDraining() && session.getAttemptCount() == 0 ? 1 : 0);
  }

  public static WorkerNode start(NodeContext context, WorkerOptions options) {
    SharedThreads.startThreads();
    var worker = new WorkerNode(context, options);
    if (options.hasSpares()) {
      worker.session.getActivation().thenRun(worker::activate);
    } else {
      worker.activate();
    }
    return worker;
  }

  @Override
  public void close() {
    stopMaintenance();
    session.close();
    taskThreads.close();
    liveInputs.close();
    blockService.close();
    memory.close();
  }

  /** Until then, a spare has nothing to maintain, and uses almost no CPU time. */
  private synchronized void activate() {
    if (isClosed) {
      return;
    }
    // With fewer processors, the warm-up would delay the first task by more than it saves.
    if (Runtime.getRuntime().availableProcessors() > 2) {
      BatchThreads.createFactory("warm-up-").newThread(warmUp).start();
    }
    var idleHeap = new IdleHeap(session::isIdleSpare);
    Collections.addAll(
        maintenanceTasks,
        PeriodicTask.startOnPlatformThread(
            "host-cache", WorkerMemory.CACHE_CHECK_INTERVAL, memory.getHostCache()::maintainFiles),
        PeriodicTask.startOnPlatformThread(
            "disk-cache", WorkerMemory.CACHE_CHECK_INTERVAL, memory.getDiskCache()::adjustLimit),
        PeriodicTask.startOnPlatformThread(
            "idle-heap", IdleHeap.CHECK_INTERVAL, idleHeap::checkHeap));
  }

  private synchronized void stopMaintenance() {
    isClosed = true;
    maintenanceTasks.forEach(PeriodicTask::close);
  }

  private void startAttempt(TaskAttempt attempt) {
    warmUp.stop();
    taskThreads.getExecutor(attempt.getAssignment()).execute(() -> runner.runAttempt(attempt));
  }

  private static InputServices createInputServices(
      NodeContext context, WorkerMemory memory, MemoryUse heapUse) {
    var catalog = new CatalogClient(context);
    var blobs = new BlobClient(context);
    var flowSegments = new FlowSegments(new GateClient(context), blobs, context.getTransport());
    return new InputServices(
        catalog,
        blobs,
        new ManifestCache(catalog::call),
        new SegmentCache(
            flowSegments::readBlob,
            blobs::readRanges,
            memory.getHostCache(),
            memory.getDiskCache(),
            heapUse),
        flowSegments);
  }

  private static Function<RunMode, Driver> createDrivers(
      InputServices inputs,
      FlowClient flows,
      BatchDriver batchDriver,
      LiveInputs liveInputs,
      ViewMemory liveRecords) {
    var replayDriver =
        new ReplayDriver(
            inputs,
            new ViewMemory(MemoryUse.RECENT_RECORDS.getLimit()),
            ThreadPools.createPool(
                BatchThreads.createFactory("replay-fold-"),
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2)));
    // Research must not take the memory of a stream's own aggregator.
    var liveReplay = new ReplayDriver(inputs, liveRecords, replayDriver.foldPool());
    var liveDriver =
        new ChainDriver(liveReplay, flows, new LiveDriver(liveInputs, batchDriver, liveReplay));
    return mode ->
        new StateDriver(
            flows,
            inputs.blobs(),
            switch (mode) {
              case BATCH -> batchDriver;
              case REPLAY -> replayDriver;
              case LIVE -> liveDriver;
            });
  }
}
