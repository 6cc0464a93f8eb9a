package io.fenceline.gateway.flows;

import static io.fenceline.gateway.VersionedRecords.createPut;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.client.flows.FlowApi.FlowVersion;
import io.fenceline.client.flows.FlowApi.NamedFlow;
import io.fenceline.cluster.RequestFence;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.runs.RunMetadata;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogCommand.StampTargets;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the definitions that have run under each owner's flow name.
 *
 * <p>Invariant: a version's number is in its key, and its entry never changes. A gateway creates
 * version n + 1 only if it is absent, having seen all versions up to n. A forced recovery can lose
 * the newest entries, and it or a restore can lose the runs that entries name. Thread-safe.
 */
public final class FlowRegistry {
  private static final String NAMES = "flow-names";
  private static final String VERSIONS = FenceTargets.FLOW_VERSIONS;
  private static final String STREAMS = "flow-streams";
  private static final Pattern VERSION_SUFFIX = Pattern.compile("[0-9a-f]{16}");

  private final ClusterClients cluster;
  private final FlowClient flows;
  private final FlowAliases aliases;
  private final LoadingCache<NamedFlow, History> histories =
      Caffeine.newBuilder().maximumSize(10_000).softValues().build(History::new);

  /** {@code writeId} is random, so that an entry never equals one that a recovery has lost. */
  private record StoredVersion(
      ContentHash flowId,
      Map<String, Double> params,
      long createTime,
      RunId runId,
      @Nullable Long writeId) {}

  private record StoredStream(RunId runId) {}

  public FlowRegistry(ClusterClients cluster) {
    this.cluster = cluster;
    flows = new FlowClient(cluster.node());
    aliases =
        new FlowAliases(
            cluster.catalog(), flows, (flow, version) -> findVersion(flow, version).isPresent());
  }

  /** Tells whether an alias of {@code flow} names, or has named, a version with {@code flowId}. */
  public boolean hasAlias(NamedFlow flow, ContentHash flowId) {
    return aliases.listHistories(flow).stream()
        .flatMap(history -> history.moves().stream())
        .map(FlowAliases.Move::version)
        .distinct()
        .anyMatch(version ->
            getVersion(new FlowReference(flow, Long.toString(version))).flowId().equals(flowId));
  }

  public FlowAliases getAliases() {
    return aliases;
  }

  /** Returns the fence target that orders the submissions under the name of {@code flow}. */
  public static String formatFenceTarget(NamedFlow flow) {
    return FenceTargets.formatFlowName(formatKeyPrefix(flow));
  }

  /**
   * Gives the definitions of {@code runs} versions of {@code flow}, unless they have one, and makes
   * the last one the latest. Without a conflict, that is at most one catalog command.
   *
   * @param isRepeat if true, this only completes a submission that failed after its runs had
   *     started
   * @param targets the command's fence targets
   */
  public void registerRuns(
      NamedFlow flow,
      List<RunStatus> runs,
      boolean isRepeat,
      RequestFence fence,
      List<String> targets) {
    History history = histories.get(flow);
    Predicate<List<PutEntry>> tryWrite =
        writes ->
            writes.isEmpty()
                || fence.runAction(
                    () -> VersionedRecords.putAll(cluster.catalog(), writes, targets));
    RunStatus run = runs.getLast();
    boolean isStamped = false;
    while (true) {
      Future<Optional<RegistryEntry>> stored;
      synchronized (history) {
        stored = Futures.startAsync(history::findSubmissionEntry);
        fence.renewIfConnected();
        history.reloadVersions();
        List<PutEntry> writes = listVersionWrites(history, runs);
        if (!writes.isEmpty()) {
          createSubmissionWrite(history, Futures.await(stored), run, isRepeat)
              .ifPresent(writes::add);
          if (tryWrite.test(writes)) {
            return;
          }
          continue;
        }
      }
      Optional<RegistryEntry> entry = Futures.await(stored);
      if ((isStamped && SubmissionHistory.decode(entry, Long.MIN_VALUE).supersedes(run))
          || tryWrite.test(
              createSubmissionWrite(history, entry, run, isRepeat).stream().toList())) {
        return;
      }
      // Concurrent runs of one definition need not each write the entry. The stamp cannot conflict,
      // and fences the abandoned requests that could change the entry after its next read.
      if (!isStamped) {
        fence.runAction(() -> cluster.catalog().call(new StampTargets(targets)));
        isStamped = true;
      }
    }
  }

  private List<PutEntry> listVersionWrites(History history, List<RunStatus> runs) {
    List<PutEntry> writes = new ArrayList<>();
    if (history.versions.isEmpty()) {
      writes.add(createPut(NAMES, history.keyPrefix, history.flow, RegistryEntry.ANY_VERSION));
    }
    long lastNumber = history.versions.isEmpty() ? 0 : history.versions.lastKey();
    Map<ContentHash, Long> addedNumbers = new HashMap<>();
    Map<String, StoredStream> streamsByKey = new HashMap<>();
    for (RunStatus run : runs) {
      Map.Entry<Long, StoredVersion> existing = history.versionByFlowId.get(run.flowId());
      if (existing == null && addedNumbers.putIfAbsent(run.flowId(), lastNumber + 1) == null) {
        var version =
            new StoredVersion(
                run.flowId(),
                RunMetadata.decode(run.metadata()).params(),
                run.submitTime(),
                run.runId(),
                ThreadLocalRandom.current().nextLong());
        writes.add(
            createPut(VERSIONS, history.getKey(++lastNumber), version, RegistryEntry.ABSENT));
      }
      String key =
          history.getKey(
              existing == null
                  ? requireNonNull(addedNumbers.get(run.flowId()))
                  : existing.getKey());
      if (isRunningStream(run)
          || (existing != null && hasLostRuns(key, existing.getValue(), run))) {
        streamsByKey.put(key, new StoredStream(run.runId()));
      }
    }
    streamsByKey.forEach(
        (key, stream) -> writes.add(createPut(STREAMS, key, stream, RegistryEntry.ANY_VERSION)));
    return writes;
  }

  /** Tells whether {@code run} must replace the runs through which a version was read. */
  private boolean hasLostRuns(String key, StoredVersion version, RunStatus run) {
    return !version.runId().equals(run.runId())
        && flows.findRun(version.runId()).isEmpty()
        && findStreamId(key).flatMap(flows::findRun).isEmpty();
  }

  private static Optional<PutEntry> createSubmissionWrite(
      History history, Optional<RegistryEntry> stored, RunStatus run, boolean isRepeat) {
    SubmissionHistory submissions = SubmissionHistory.decode(stored, history.getLastCreateTime());
    return isRepeat && submissions.hasReached(run)
        ? Optional.empty()
        : Optional.of(
            createPut(
                SubmissionHistory.NAMESPACE,
                history.keyPrefix,
                submissions.withRun(run),
                stored.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT)));
  }

  private static String formatKeyPrefix(NamedFlow flow) {
    return flow.owner() + "/" + flow.name() + "/";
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
      return findLatestVersion(flow).orElseThrow(() -> createUnknownFlowError(flow));
    }
    long version =
        FlowReference.isAlias(reference.selector())
            ? aliases.getLastMove(reference).version()
            : Long.parseLong(reference.selector());
    return findVersion(flow, version)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "Flow %s:%s has no version %d".formatted(flow.owner(), flow.name(), version)));
  }

  /**
   * Returns a run with the definition of an input flow: {@code runId}, or another run of its
   * version if a restore or forced recovery has kept the reader and lost that one.
   *
   * @param reference {@code OWNER:NAME@VERSION}
   */
  public String resolveUpstreamRun(String reference, String runId, ContentHash flowId) {
    if (flows.findRun(RunId.parse(runId)).isPresent()) {
      return runId;
    }
    NamedFlow flow = FlowReference.parseOrRefuse(reference, "").flow();
    // A lost version's number can belong to another definition by now.
    return findVersionNumber(flow, flowId)
        .flatMap(number -> findVersion(flow, number))
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "A restore or forced recovery has lost every run of the input %s. Run that flow again"
                    .formatted(reference)))
        .runId();
  }

  public Optional<Long> findVersionNumber(NamedFlow flow, ContentHash flowId) {
    return histories.get(flow).readVersions().entrySet().stream()
        .filter(entry -> entry.getValue().flowId().equals(flowId))
        .map(Map.Entry::getKey)
        .findAny();
  }

  /** Falls back to the highest version if no recorded submission's version has a run. */
  private Optional<FlowVersion> findLatestVersion(NamedFlow flow) {
    History history = histories.get(flow);
    // A version is stored no later than its submission, so the versions are read last.
    List<SubmissionHistory.Entry> submissions = history.readSubmissions().submissions();
    NavigableMap<Long, StoredVersion> versions = history.readVersions();
    return Stream.concat(
            submissions.stream()
                .flatMap(entry -> Stream.ofNullable(history.versionByFlowId.get(entry.flowId()))),
            versions.descendingMap().entrySet().stream())
        .flatMap(entry -> describeVersion(history, entry, true).stream())
        .findFirst();
  }

  /** The result's {@code isLatest} is not resolved. */
  private Optional<FlowVersion> findVersion(NamedFlow flow, long version) {
    History history = histories.get(flow);
    return Optional.ofNullable(history.readExistingVersions().get(version))
        .flatMap(stored -> describeVersion(history, Map.entry(version, stored), false));
  }

  /**
   * Returns the newest {@code limit} versions below {@code beforeVersion}, newest first. A version
   * whose runs are all lost is left out until it runs again.
   */
  public List<FlowVersion> listVersions(NamedFlow flow, long beforeVersion, int limit) {
    History history = histories.get(flow);
    long latestVersion = findLatestVersion(flow).map(FlowVersion::version).orElse(0L);
    return history
        .readExistingVersions()
        .headMap(beforeVersion, false)
        .reversed()
        .entrySet()
        .stream()
        .flatMap(entry -> describeVersion(history, entry, entry.getKey() == latestVersion).stream())
        .limit(limit)
        .toList();
  }

  private Optional<FlowVersion> describeVersion(
      History history, Map.Entry<Long, StoredVersion> entry, boolean isLatest) {
    StoredVersion stored = entry.getValue();
    return resolveRun(history.flow, history.getKey(entry.getKey()), stored)
        .map(run ->
            new FlowVersion(
                entry.getKey(),
                stored.flowId(),
                stored.params(),
                Times.toInstant(stored.createTime()),
                run.runId().text(),
                isLatest));
  }

  /**
   * Prefers a running stream of the version, then its last stream if that has windows, and then its
   * first run.
   */
  private Optional<RunStatus> resolveRun(NamedFlow flow, String key, StoredVersion version) {
    Optional<RunId> streamId = findStreamId(key);
    Optional<RunStatus> lastStream = streamId.flatMap(flows::findRun);
    return lastStream
        .filter(FlowRegistry::isRunningStream)
        .or(() ->
            streamId.flatMap(_ ->
                listRunningStreams(flow, version.flowId()).stream()
                    .max(Comparator.comparingLong(RunStatus::submitTime))))
        .or(() -> lastStream.filter(stream -> !stream.windows().isEmpty()))
        .or(() -> flows.findRun(version.runId()))
        .or(() -> lastStream);
  }

  /** Lists the running live and on-seal runs of a version. */
  public List<RunStatus> listRunningStreams(NamedFlow flow, ContentHash flowId) {
    return flows.getFlowState(flowId, new WindowRange(0, 0)).runs().stream()
        .map(RunningRun::status)
        .filter(run -> isRunningStream(run) && run.owner().equals(flow.owner()))
        .filter(run -> RunMetadata.decode(run.metadata()).isSubmittedAs(flow.name()))
        .toList();
  }

  private Optional<RunId> findStreamId(String key) {
    return cluster
        .catalog()
        .findEntry(STREAMS, key)
        .map(entry -> VersionedRecords.decode(entry.value(), StoredStream.class).runId());
  }

  private static boolean isRunningStream(RunStatus run) {
    return run.windows().end() == WindowRange.UNBOUNDED_END && run.state() == RunState.RUNNING;
  }

  private static FencelineException createUnknownFlowError(NamedFlow flow) {
    return new FencelineException(
        ErrorCode.NOT_FOUND, "User %s has no flow named '%s'".formatted(flow.owner(), flow.name()));
  }

  /** A cached prefix of one name's versions, which each use checks against the catalog. */
  private final class History {
    private final NamedFlow flow;
    private final String keyPrefix;
    private final NavigableMap<Long, StoredVersion> versions = new TreeMap<>();
    private final Map<ContentHash, Map.Entry<Long, StoredVersion>> versionByFlowId =
        new ConcurrentHashMap<>();

    History(NamedFlow flow) {
      this.flow = flow;
      keyPrefix = formatKeyPrefix(flow);
    }

    String getKey(long version) {
      return keyPrefix + HexFormat.of().toHexDigits(version);
    }

    synchronized NavigableMap<Long, StoredVersion> readVersions() {
      reloadVersions();
      return new TreeMap<>(versions);
    }

    NavigableMap<Long, StoredVersion> readExistingVersions() {
      NavigableMap<Long, StoredVersion> existing = readVersions();
      if (existing.isEmpty()) {
        throw createUnknownFlowError(flow);
      }
      return existing;
    }

    SubmissionHistory readSubmissions() {
      return SubmissionHistory.decode(findSubmissionEntry(), getLastCreateTime());
    }

    Optional<RegistryEntry> findSubmissionEntry() {
      return cluster.catalog().findEntry(SubmissionHistory.NAMESPACE, keyPrefix);
    }

    private synchronized long getLastCreateTime() {
      return versions.isEmpty() ? Long.MIN_VALUE : versions.lastEntry().getValue().createTime();
    }

    /** A recovery loses only a log's tail, so the cache is valid if its last entry is stored. */
    private void reloadVersions() {
      Map.Entry<Long, StoredVersion> last = versions.lastEntry();
      Map<Long, StoredVersion> stored = fetchVersions(last == null ? 1 : last.getKey());
      if (last != null && !last.getValue().equals(stored.get(last.getKey()))) {
        stored = fetchVersions(1);
        versions.clear();
        versionByFlowId.clear();
      }
      stored.forEach(this::appendVersion);
    }

    /** Skips the keys of other flows, whose names continue this one's after a slash. */
    private Map<Long, StoredVersion> fetchVersions(long firstVersion) {
      Map<Long, StoredVersion> stored = new TreeMap<>();
      String afterKey = getKey(firstVersion - 1);
      List<RegistryEntry> page;
      do {
        page = cluster.catalog().call(new CatalogQuery.ListEntries(VERSIONS, keyPrefix, afterKey));
        for (RegistryEntry entry : page) {
          afterKey = entry.key();
          String suffix = afterKey.substring(keyPrefix.length());
          if (VERSION_SUFFIX.matcher(suffix).matches()) {
            stored.put(
                HexFormat.fromHexDigitsToLong(suffix),
                VersionedRecords.decode(entry.value(), StoredVersion.class));
          }
        }
      } while (CatalogQuery.ListEntries.isFullPage(page));
      return stored;
    }

    private void appendVersion(long number, StoredVersion version) {
      versions.put(number, version);
      versionByFlowId.put(version.flowId(), Map.entry(number, version));
    }
  }
}
