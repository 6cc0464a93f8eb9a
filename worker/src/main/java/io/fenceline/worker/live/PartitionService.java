package io.fenceline.worker.live;

import io.fenceline.transport.RequestRouter;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.live.PartitionProtocol.FetchMode;
import io.fenceline.worker.live.PartitionProtocol.FetchSteps;
import io.fenceline.worker.live.PartitionProtocol.GetKeyTails;
import io.fenceline.worker.live.PartitionProtocol.Interest;
import io.fenceline.worker.live.PartitionProtocol.PartitionId;
import io.fenceline.worker.live.PartitionProtocol.PollSteps;
import io.fenceline.worker.live.PartitionProtocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;

/** Hosts the partitions that other workers, or this one, ask this worker for. Thread-safe. */
final class PartitionService implements AutoCloseable {
  private final HostServices services;
  private final PlanCache plans;
  private final Map<PartitionId, PartitionHost> hosts = new ConcurrentHashMap<>();

  PartitionService(RequestRouter router, HostServices services, PlanCache plans) {
    this.services = services;
    this.plans = plans;
    // Virtual threads are not preempted, so a poll could wait for those of research.
    router.register(
        PollSteps.class,
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("live-serve").factory()),
        this::pollSteps);
    router.register(FetchSteps.class, this::fetchSteps);
    router.register(
        GetKeyTails.class, request -> services.recordings().getTails(request.datasetId()));
  }

  int getPartitionCount() {
    return hosts.size();
  }

  List<StepLog<?>> listLogs() {
    List<StepLog<?>> logs = new ArrayList<>();
    for (PartitionHost host : hosts.values()) {
      synchronized (host) {
        host.registry.listSeries().forEach(each -> logs.add(each.log));
      }
    }
    return logs;
  }

  @Override
  public void close() {
    hosts.values().forEach(PartitionHost::close);
  }

  private Reply pollSteps(PollSteps request) {
    StepServer server = createServer(request.interest());
    return server.serveRequest(series -> server.pollSteps(series, request.afterTime()));
  }

  private Reply fetchSteps(FetchSteps request) {
    StepServer server = createServer(request.interest());
    if (request.mode() != FetchMode.PROBE) {
      server.copyMirroredSteps(request.range());
    }
    return server.serveRequest(
        series -> server.fetchSteps(series.getFirst(), request.range(), request.mode()));
  }

  private StepServer createServer(Interest interest) {
    PartitionHost host =
        hosts.compute(
            interest.partition(),
            (id, current) -> current == null || current.isClosed() ? startHost(id) : current);
    return new StepServer(host, interest);
  }

  private PartitionHost startHost(PartitionId id) {
    var host = new PartitionHost(id, services, plans);
    Thread.ofPlatform()
        .daemon()
        .name("live-partition")
        .start(() -> {
          try {
            host.superviseAggregators();
          } finally {
            host.close();
            hosts.remove(id, host);
          }
        });
    return host;
  }
}
