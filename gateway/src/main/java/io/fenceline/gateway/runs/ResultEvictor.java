package io.fenceline.gateway.runs;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.cluster.blob.BlobWriter;
import io.fenceline.cluster.gate.PublicationReader;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Urgency;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StoreProtocol.RecheckBlobs;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.ProvenanceBlob;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.lease.Lease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Evicts the windows of expired runs, in the shards that this gateway is assigned. The gate decides
 * what other runs still keep. Each step can be repeated, so the loss of a gateway only delays it.
 */
final class ResultEvictor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultEvictor.class);
  private static final int MAX_LISTED_RUN_COUNT = 1_000;
  private static final int CONCURRENT_RUN_COUNT = 4;

  /** A worker reads all hashes of a blob for each commit that restores one of its windows. */
  private static final int MAX_HASH_COUNT = 1 << 14;

  private final ClusterClients cluster;
  private final GroupClient groups;
  private final FlowRegistry registry;

  ResultEvictor(ClusterClients cluster, FlowRegistry registry) {
    this.cluster = cluster;
    this.registry = registry;
    groups = cluster.node().getGroupClient();
  }

  void evictExpiredRuns() {
    for (int index = 0; index < cluster.node().getConfig().gateShardCount(); index++) {
      GroupId shard = GroupId.ofGateShard(index);
      if (Rendezvous.isAssignedGateway(cluster.node(), shard.toString())) {
        groups
            .call(
                new GateQuery.ListExpiredRuns(shard, cluster.getWallNanos(), MAX_LISTED_RUN_COUNT))
            .stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_RUN_COUNT, this::tryEvictRun))
            .forEach(_ -> {});
      }
    }
  }

  private boolean tryEvictRun(RunStatus run) {
    try {
      if (mustKeep(run)) {
        groups.call(
            new GateCommand.PinWindows(
                run.runId().getGroupId(), run.flowId(), run.windows(), run.runId()));
      } else {
        evictWindows(run);
        groups.call(new GateCommand.CompleteExpiry(run.runId(), requireNonNull(run.expireTime())));
      }
      return true;
    } catch (FencelineException e) {
      LOGGER.warn(
          "The eviction of run {} failed and will be retried: {}", run.runId(), e.getMessage());
      return false;
    }
  }

  /** A restore or forced recovery can have lost a run's inputs, and kept its windows. */
  private boolean mustKeep(RunStatus run) {
    Set<ContentHash> revertedIds =
        cluster
            .catalog()
            .call(new CatalogQuery.GetRevertedGenerations(Long.MIN_VALUE))
            .entries()
            .stream()
            .map(RevertedGenerations.Entry::datasetId)
            .collect(Collectors.toSet());
    return !hasSnapshot(run)
        || FlowDefinition.decode(cluster.gate().getRunSpec(run.runId()).flow().definition())
            .listSourceDatasets()
            .stream()
            .anyMatch(source -> revertedIds.contains(source.datasetId()))
        || registry.hasAlias(
            new FlowApi.NamedFlow(run.owner(), RunMetadata.decode(run.metadata()).flowName()),
            run.flowId());
  }

  private boolean hasSnapshot(RunStatus run) {
    ContentHash snapshotId = run.snapshotId();
    return snapshotId != null
        && cluster.catalog().find(new CatalogQuery.GetSnapshot(snapshotId)).isPresent();
  }

  /** Keeps the publications whose own runs can recompute them. Those may have expired together. */
  private List<Publication> selectRecomputable(RunStatus run, List<Publication> publications) {
    var reader = new PublicationReader(cluster.gate(), cluster.blobs());
    Map<RunId, Boolean> outcomes = new HashMap<>(Map.of(run.runId(), true));
    return publications.stream()
        .filter(publication ->
            reader.splitByRun(run.flowId(), publication).stream()
                .allMatch(part ->
                    outcomes.computeIfAbsent(
                        part.runId(), runId -> hasSnapshot(cluster.gate().getRun(runId)))))
        .toList();
  }

  /** Stores otherwise ask about an old blob only every few minutes. A lost request delays it. */
  private void requestRechecks(List<Publication> evicted) {
    if (cluster.node().isAtLeast(FeatureLevel.RELEASE_0_7)) {
      var request =
          new RecheckBlobs(evicted.stream().map(each -> each.blob().blobId()).distinct().toList());
      for (NodeStatus store : cluster.node().getNodeDirectory().getNodes(NodeRole.STORE)) {
        cluster.node().getTransport().send(store.node().address(), request);
      }
    }
  }

  private void evictWindows(RunStatus run) {
    GroupId shard = run.runId().getGroupId();
    for (long window = run.windows().start(); window < run.windows().end(); ) {
      GateQuery.EvictablePage page =
          groups.call(
              new GateQuery.ListEvictable(
                  shard,
                  run.flowId(),
                  new WindowRange(window, run.windows().end()),
                  cluster.getWallNanos()));
      for (List<Publication> group :
          groupPublications(selectRecomputable(run, page.publications()))) {
        WindowRange windows = group.getFirst().windows().span(group.getLast().windows());
        if (group.getFirst().eviction() != null) {
          groups.call(new GateCommand.EvictRestoredWindows(shard, run.flowId(), windows));
        } else {
          replaceByHashes(run, windows, group);
        }
        requestRechecks(group);
      }
      window = page.nextWindow();
    }
  }

  /** Groups contiguous publications that either all have been evicted before, or none. */
  private static List<List<Publication>> groupPublications(List<Publication> publications) {
    List<List<Publication>> groups = new ArrayList<>();
    for (Publication next : publications) {
      List<Publication> group = groups.isEmpty() ? List.of() : groups.getLast();
      if (group.isEmpty()
          || group.getLast().windows().end() != next.windows().start()
          || (group.getLast().eviction() == null) != (next.eviction() == null)
          || next.windows().end() - group.getFirst().windows().start() > MAX_HASH_COUNT) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(next);
    }
    return groups;
  }

  private void replaceByHashes(RunStatus run, WindowRange windows, List<Publication> group) {
    byte[] content =
        ProvenanceBlob.encode(
            group.stream()
                .map(each -> requireNonNull(each.provenance()).withWindows(each.windows()))
                .toList(),
            group.stream().flatMap(this::readHashes).toList());
    Lease lease =
        groups.call(new GateCommand.AcquireEvictionLease(run.runId(), cluster.node().getNodeId()));
    // A store admits the blobs of this lease even when it is full, unless it is of release 0.6.0.
    BlobWriter writer =
        BlobWriter.forLease(cluster.blobs(), lease, SpacePriority.CONTINUOUS, Urgency.BACKGROUND);
    writer.commitBlobs(
        List.of(writer.stageBlob(content)),
        blobs ->
            groups.call(
                new GateCommand.EvictWindows(lease, run.flowId(), windows, blobs.getFirst())));
    cluster
        .node()
        .getMetrics()
        .getCounter("evicted_byte_count")
        .add(group.stream().mapToLong(each -> each.blob().byteCount()).sum());
  }

  /** Reads only the index of a large blob. */
  private Stream<ContentHash> readHashes(Publication publication) {
    WindowRange windows = publication.windows();
    ResultIndex.Reference index = publication.index();
    ResultBlob blob =
        index == null
            ? ResultBlob.open(cluster.blobs().read(publication.blob()))
            : ResultIndex.fetchRows(
                index,
                (ranges, verifier) ->
                    cluster.blobs().readRanges(publication.blob(), ranges, verifier),
                windows.start(),
                windows.start(),
                List.of());
    return LongStream.range(windows.start(), windows.end())
        .mapToObj(window -> blob.getEntry(window).contentHash());
  }
}
