package io.fenceline.testing.simulation;

import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogQuery.GetDataset;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The processes and checkers of one simulated execution. */
final class SimulatedCluster {
  static final long LOAD_NANOS = 30 * Times.SECOND;

  final EventLoop loop;
  final Violations violations;
  final Network network;
  final LogChecker logChecker;
  final ReadChecker readChecker = new ReadChecker(this);
  final int shardCount;

  /** Whether runs have retentions, which they do with a negative seed. */
  final boolean hasEvictions;

  final SimulatedGroup<CatalogEntry, CatalogMachine> catalogGroup;
  final List<SimulatedGroup<GateEntry, GateMachine>> gateGroups = new ArrayList<>();
  final SimulatedStores stores;
  final List<SimulatedProcess> coordinatorProcesses = new ArrayList<>();
  final List<SimulatedProcess> workerProcesses = new ArrayList<>();
  final List<SimulatedProcess> gatewayProcesses = new ArrayList<>();

  /** The known time that was acknowledged for each batch, by its content hash. */
  final Map<ContentHash, Long> acknowledgedKnownTimes = new LinkedHashMap<>();

  SimulatedCluster(long seed) {
    hasEvictions = seed < 0;
    loop = new EventLoop(seed);
    violations = new Violations(loop);
    network = new Network(loop, violations);
    logChecker = new LogChecker(violations);
    shardCount = loop.drawInt(1, 2);
    catalogGroup =
        new SimulatedGroup<>(
            GroupId.CATALOG,
            loop,
            CatalogEntry.class,
            store -> new CatalogMachine(store, SimulatedStores.POLICY),
            logChecker::observeCatalogEntry);
    List<GroupId> groupIds = IntStream.rangeClosed(0, shardCount).mapToObj(GroupId::new).toList();
    stores = new SimulatedStores(loop, network, logChecker, groupIds);
    for (GroupId groupId : groupIds.subList(1, groupIds.size())) {
      gateGroups.add(
          new SimulatedGroup<>(
              groupId,
              loop,
              GateEntry.class,
              store -> new GateMachine(groupId, store, SimulatedStores.POLICY),
              (entry, reply, time) -> logChecker.observeGateEntry(groupId, entry, reply, time)));
    }
    addProcesses();
  }

  boolean isUnderLoad() {
    return loop.getNowNanos() < LOAD_NANOS;
  }

  List<SimulatedGroup<?, ?>> listGroups() {
    return Stream.<SimulatedGroup<?, ?>>concat(Stream.of(catalogGroup), gateGroups.stream())
        .toList();
  }

  /** Reads the whole recording linearizably. Never answers if the dataset does not exist yet. */
  void readManifest(SimulatedProcess client, Consumer<Manifest> onReply) {
    network.callGroup(
        client,
        new GetDataset(SimulatedProducer.DATASET_NAME),
        dataset ->
            network.callGroup(
                client, new ReadManifest(dataset.datasetId(), 0, 0, false, 0), onReply),
        _ -> {});
  }

  private void addProcesses() {
    for (int index = 0; index < 2; index++) {
      network.addCoordinator(
          new SimulatedCoordinator(addProcess("coordinator-", coordinatorProcesses), this));
      SimulatedProcess gateway = addProcess("gateway-", gatewayProcesses);
      gateway.onStart(
          new SimulatedProducer(gateway, this, "producer-" + loop.drawInt(0, 1))::openSession);
      if (hasEvictions) {
        gateway.onStart(new SimulatedEvictor(gateway, this)::start);
      }
    }
    gatewayProcesses
        .getFirst()
        .onStart(new SimulatedCompactor(gatewayProcesses.getFirst(), this)::start);
    for (int count = loop.drawInt(1, 4); count > 0; count--) {
      SimulatedProcess worker = addProcess("worker-", workerProcesses);
      worker.onStart(() -> new SimulatedWorker(worker, this).start());
    }
  }

  private SimulatedProcess addProcess(String namePrefix, List<SimulatedProcess> processes) {
    processes.add(new SimulatedProcess(namePrefix + processes.size(), loop));
    return processes.getLast();
  }
}
