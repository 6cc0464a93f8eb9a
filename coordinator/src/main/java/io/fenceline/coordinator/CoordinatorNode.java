package io.fenceline.coordinator;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.admin.FeatureLevels;
import io.fenceline.coordinator.admin.GroupStatuses;
import io.fenceline.coordinator.admin.MembershipChanges;
import io.fenceline.coordinator.admin.QuorumRecovery;
import io.fenceline.coordinator.admin.StateExports;
import io.fenceline.coordinator.backup.BackupRestorer;
import io.fenceline.coordinator.catalog.CatalogEntry;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.catalog.CatalogService;
import io.fenceline.coordinator.gate.GateEntry;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.coordinator.gate.GateService;
import io.fenceline.coordinator.lease.FencedGroup;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.coordinator.scheduler.SchedulerService;
import io.fenceline.core.GroupId;
import io.fenceline.raft.GroupDefinition;
import io.fenceline.raft.RaftGroup;
import io.fenceline.raft.RaftHost;
import io.fenceline.raft.RaftSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A coordinator: one replica of the catalog and of each gate shard, and the services over them. */
public final class CoordinatorNode implements AutoCloseable {
  private final RaftHost host;
  private final CatalogService catalog;
  private final GateService gate;
  private final SchedulerService scheduler;

  private CoordinatorNode(NodeContext context, RaftSettings settings) {
    BackupRestorer.registerMetric(context);
    ReceiptPolicy policy = ReceiptPolicy.of(context);
    GroupDefinition<CatalogEntry, CatalogMachine> catalogDefinition =
        CatalogMachine.defineGroup(policy);
    List<GroupDefinition<GateEntry, GateMachine>> shardDefinitions =
        IntStream.range(0, context.getConfig().gateShardCount())
            .mapToObj(index -> GateMachine.defineGroup(GroupId.ofGateShard(index), policy))
            .toList();
    List<GroupDefinition<?, ?>> definitions = new ArrayList<>(shardDefinitions);
    definitions.addFirst(catalogDefinition);
    host = RaftHost.start(context, settings, definitions);

    List<RaftGroup<GateEntry, GateMachine>> shards =
        shardDefinitions.stream().map(host::getGroup).toList();
    catalog =
        new CatalogService(
            context, host.getGroup(catalogDefinition), host::getRefusedClockStepNanos);
    gate = GateService.start(context, shards);
    scheduler = SchedulerService.start(context, shards.getFirst());
    List<FencedGroup> fencedGroups = new ArrayList<>(gate.getFencedGroups());
    fencedGroups.addFirst(catalog);
    FencedGroup.registerRoutes(context.getRouter(), fencedGroups);
    MembershipChanges.registerRoutes(context, host, host.getGroup(catalogDefinition));
    GroupStatuses.registerRoutes(
        context.getRouter(), host, fencedGroups, StateExports.registerRoutes(context, host));
    QuorumRecovery.registerRoutes(context, host);
    FeatureLevels.registerRoutes(context, host, fencedGroups);
  }

  public static CoordinatorNode start(NodeContext context, RaftSettings settings) {
    return new CoordinatorNode(context, settings);
  }

  @Override
  public void close() {
    scheduler.close();
    gate.close();
    host.close();
    catalog.close();
  }
}
