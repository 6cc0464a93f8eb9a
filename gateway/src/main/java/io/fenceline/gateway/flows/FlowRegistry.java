package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.client.flows.FlowApi.FlowVersion;
import io.fenceline.client.flows.FlowApi.NamedFlow;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the definitions that have run under each owner's flow name.
 *
 * <p>Invariant: a name's versions are dense from 1, each has a different flow id, and none ever
 * changes. A gateway creates version n + 1 only if it is absent, having seen versions 1 to n, so
 * gateways need no other coordination and can cache versions for ever. Thread-safe.
 */
public final class FlowRegistry {
  private static final String NAMES = "flow-names";
  private static final String VERSIONS = "flow-versions";
  private static final String STREAMS = "flow-streams";

  private final ClusterClients cluster;
  private final FlowAliases aliases;
  private final LoadingCache<NamedFlow, History> histories =
      Caffeine.newBuilder().maximumSize(10_000).softValues().build(History::new);

  private record StoredVersion(
      ContentHash flowId, Map<String, Double> params, long createTime, RunId runId) {}

  private record StoredStream(RunId runId) {}

  public FlowRegistry(ClusterClients cluster) {
    this.cluster = cluster;
    aliases = new FlowAliases(cluster.catalog());
  }

  public FlowAliases getAliases() {
    return aliases;
  }

  /** Gives the run's definition a version of {@code flowName}, unless it has one. */
  public void registerRun(String flowName, Map<String, Double> params, RunStatus run) {
    History history = histories.get(new NamedFlow(run.owner(), flowName));
    long version =
        history.addVersion(new StoredVersion(run.flowId(), params, run.submitTime(), run.runId()));
    if (run.windows().end() == WindowRange.UNBOUNDED_END && run.state() == RunState.RUNNING) {
      cluster
          .catalog()
          .putEntry(
              STREAMS,
              history.getKey(version),
              VersionedRecords.encode(new StoredStream(run.runId())),
              RegistryEntry.ANY_VERSION);
    }
  }

  List<NamedFlow> listFlows(@Nullable String owner) {
    return cluster.catalog().listEntries(NAMES, owner == null ? "" : owner + "/").stream()
        .map(entry -> VersionedRecords.decode(entry.value(), NamedFlow.class))
        .toList();
  }

  /** Resolves a version's number, {@code latest}, or the last move of an alias. */
  public FlowVersion getVersion(FlowReference reference) {
    NamedFlow flow = reference.flow();
    if (reference.selector().equals("latest")) {
      return listVersions(flow, Long.MAX_VALUE, 1).getFirst();
    }
    long version =
        FlowReference.isAlias(reference.selector())
            ? aliases.getMoves(reference).getLast().version()
            : Long.parseLong(reference.selector());
    return listVersions(flow, version + 1, 1).stream()
        .filter(found -> found.version() == version)
        .findFirst()
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "Flow %s:%s has no version %d".formatted(flow.owner(), flow.name(), version)));
  }

  /** Returns the newest {@code limit} versions below {@code beforeVersion}, newest first. */
  public List<FlowVersion> listVersions(NamedFlow flow, long beforeVersion, int limit) {
    History history = histories.get(flow);
    List<StoredVersion> storedVersions = history.reloadVersions();
    if (storedVersions.isEmpty()) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "User %s has no flow named '%s'".formatted(flow.owner(), flow.name()));
    }
    Map<String, RunId> streams =
        cluster.catalog().listEntries(STREAMS, history.keyPrefix).stream()
            .collect(
                Collectors.toMap(
                    RegistryEntry::key,
                    entry -> VersionedRecords.decode(entry.value(), StoredStream.class).runId()));
    var versions = new ArrayList<FlowVersion>();
    for (int version = Math.clamp(beforeVersion, 1, storedVersions.size() + 1) - 1;
        version > 0 && versions.size() < limit;
        version--) {
      StoredVersion stored = storedVersions.get(version - 1);
      RunId runId = streams.getOrDefault(history.getKey(version), stored.runId());
      versions.add(
          new FlowVersion(
              version,
              stored.flowId(),
              stored.params(),
              Times.toInstant(stored.createTime()),
              runId.text()));
    }
    return versions;
  }

  /** A prefix of one name's versions. */
  private final class History {
    private final NamedFlow flow;
    private final String keyPrefix;
    private final List<StoredVersion> versions = new ArrayList<>();
    private final Map<ContentHash, Integer> versionByFlowId = new HashMap<>();

    History(NamedFlow flow) {
      this.flow = flow;
      keyPrefix = flow.owner() + "/" + flow.name() + "/";
    }

    String getKey(long version) {
      return keyPrefix + HexFormat.of().toHexDigits(version);
    }

    synchronized long addVersion(StoredVersion version) {
      if (versions.isEmpty() && reloadVersions().isEmpty()) {
        VersionedRecords.putIfAbsent(cluster.catalog(), NAMES, keyPrefix, flow);
      }
      while (!versionByFlowId.containsKey(version.flowId())) {
        if (VersionedRecords.putIfAbsent(
            cluster.catalog(), VERSIONS, getKey(versions.size() + 1L), version)) {
          appendVersion(version);
        } else {
          reloadVersions();
        }
      }
      return versionByFlowId.get(version.flowId());
    }

    synchronized List<StoredVersion> reloadVersions() {
      List<RegistryEntry> page;
      do {
        page =
            cluster
                .catalog()
                .call(new CatalogQuery.ListEntries(VERSIONS, keyPrefix, getKey(versions.size())));
        page.forEach(
            entry -> appendVersion(VersionedRecords.decode(entry.value(), StoredVersion.class)));
      } while (CatalogQuery.ListEntries.isFullPage(page));
      return List.copyOf(versions);
    }

    private void appendVersion(StoredVersion version) {
      versions.add(version);
      versionByFlowId.put(version.flowId(), versions.size());
    }
  }
}
