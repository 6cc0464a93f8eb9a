package io.fenceline.gateway.flows;

import static io.fenceline.gateway.VersionedRecords.createPut;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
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
import io.fenceline.protocol.admin.AdminProtocol.RecoverQuorum;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntries;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogCommand.RecordSubmission;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.SubmissionHistory;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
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

  private final Cache<RunId, Long> lookupNanosByFoundRunId =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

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
   * the last one the latest. Without a conflict, that is at most one catalog command. Only the
   * commands of new definitions wait for each other.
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
    try {
      recordSubmission(flow, runs, isRepeat, fence, targets);
    } catch (FencelineException e) {
      if (isRepeat || !RequestFence.isOvertaken(e)) {
        throw e;
      }
      // Under a busy name, the client's repeat would only find that nothing is left to record.
      recordSubmission(flow, runs, /* isRepeat= */ true, fence, targets);
    }
  }

  private void recordSubmission(
      NamedFlow flow,
      List<RunStatus> runs,
      boolean isRepeat,
      RequestFence fence,
      List<String> targets) {
    History history = histories.get(flow);
    RunStatus run = runs.getLast();
    var submission = new SubmissionHistory.Entry(run.flowId(), run.runId());
    boolean isUpgraded = cluster.node().isAtLeast(FeatureLevel.RELEASE_0_7);
    BiPredicate<Versions, Set<RunId>> tryRecord =
        (versions, replacingRunIds) -> {
          List<PutEntry> writes = listVersionWrites(history, versions, runs, replacingRunIds);
          if (isRepeat
              && writes.isEmpty()
              && history.readSubmissions(versions).hasReached(submission, run.submitTime())) {
            return true;
          }
          var command =
              new RecordSubmission(
                  history.keyPrefix,
                  submission,
                  run.submitTime(),
                  isRepeat,
                  versions.getLastCreateTime(),
                  versions.lastEntry(),
                  writes,
                  targets);
          CatalogRequest<?> request = isUpgraded ? command : convertToPuts(command, history);
          boolean isRecorded =
              fence.runAction(() -> VersionedRecords.tryCommand(cluster.catalog(), request));
          if (isRecorded) {
            history.cacheWrites(versions, writes);
          }
          return isRecorded;
        };
    // Only RecordSubmission checks the cached versions, and a repeat can end without a command.
    Versions versions =
        isRepeat || !isUpgraded ? history.readVersions() : history.getCachedVersions();
    for (; ; versions = history.readVersions()) {
      Set<RunId> replacingRunIds = findReplacingRuns(history, versions, runs);
      if (!versions.containsAll(runs)) {
        // Concurrent commands for the next number would only conflict.
        synchronized (history) {
          Versions cached = history.getCachedVersions();
          versions = cached.getLastNumber() > versions.getLastNumber() ? cached : versions;
          if (!versions.containsAll(runs)) {
            if (tryRecord.test(versions, replacingRunIds)) {
              return;
            }
            continue;
          }
        }
      }
      if (tryRecord.test(versions, replacingRunIds)) {
        return;
      }
    }
  }

  /**
   * Starts to read the versions of {@code flow}, unless those of {@code flowIds} are cached, so
   * that {@link #registerRuns} needs only its command. A failure has no effect.
   */
  public void prefetchVersions(NamedFlow flow, List<ContentHash> flowIds) {
    History history = histories.get(flow);
    if (!history.getCachedVersions().byFlowId().keySet().containsAll(flowIds)) {
      var _ = Futures.startAsync(history::readVersions);
    }
  }

  /** Returns the command with the effect of {@code command} that release 0.6.0 can apply. */
  private static PutEntries convertToPuts(RecordSubmission command, History history) {
    Optional<RegistryEntry> stored = history.findSubmissionEntry();
    SubmissionHistory submissions = SubmissionHistory.decode(stored, command.defaultSubmitTime());
    List<PutEntry> writes = new ArrayList<>(command.entries());
    if (!command.isRepeat()
        || !submissions.hasReached(command.submission(), command.submitTime())) {
      writes.add(
          createPut(
              SubmissionHistory.NAMESPACE,
              command.nameKey(),
              submissions.addEntry(command.submission(), command.submitTime()),
              stored.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT)));
    }
    return new PutEntries(writes, command.targets());
  }

  private List<PutEntry> listVersionWrites(
      History history, Versions versions, List<RunStatus> runs, Set<RunId> replacingRunIds) {
    List<PutEntry> writes = new ArrayList<>();
    long lastNumber = versions.getLastNumber();
    if (lastNumber == 0) {
      writes.add(createPut(NAMES, history.keyPrefix, history.flow, RegistryEntry.ANY_VERSION));
    }
    Map<ContentHash, Long> addedNumbers = new HashMap<>();
    Map<String, StoredStream> streamsByKey = new HashMap<>();
    for (RunStatus run : runs) {
      Map.Entry<Long, StoredVersion> existing = versions.byFlowId().get(run.flowId());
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
      if (isRunningStream(run) || replacingRunIds.contains(run.runId())) {
        streamsByKey.put(key, new StoredStream(run.runId()));
      }
    }
    streamsByKey.forEach(
        (key, stream) -> writes.add(createPut(STREAMS, key, stream, RegistryEntry.ANY_VERSION)));
    return writes;
  }

  /**
   * Returns those of {@code runs} whose versions have lost the runs through which they were read.
   */
  private Set<RunId> findReplacingRuns(History history, Versions versions, List<RunStatus> runs) {
    record Lookup(
        RunId runId, long version, RunId firstRunId, Future<Optional<RunStatus>> firstRun) {}
    long startNanos = System.nanoTime();
    List<Lookup> lookups = new ArrayList<>();
    for (RunStatus run : runs) {
      Map.Entry<Long, StoredVersion> version = versions.byFlowId().get(run.flowId());
      RunId firstRunId = version == null ? run.runId() : version.getValue().runId();
      if (version != null && !firstRunId.equals(run.runId()) && !isRecentlyFound(firstRunId)) {
        lookups.add(
            new Lookup(run.runId(), version.getKey(), firstRunId, flows.startFindRun(firstRunId)));
      }
    }
    Set<RunId> runIds = new HashSet<>();
    for (Lookup lookup : lookups) {
      if (Futures.await(lookup.firstRun()).isPresent()) {
        lookupNanosByFoundRunId.put(lookup.firstRunId(), startNanos);
      } else if (findStreamId(history.getKey(lookup.version())).flatMap(flows::findRun).isEmpty()) {
        runIds.add(lookup.runId());
      }
    }
    return runIds;
  }

  /** A forced recovery starts only after its group has answered no read for this long. */
  private boolean isRecentlyFound(RunId runId) {
    Long lookupNanos = lookupNanosByFoundRunId.getIfPresent(runId);
    return lookupNanos != null
        && System.nanoTime() - lookupNanos < RecoverQuorum.OBSERVATION_TIME.toNanos();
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
    return Optional.ofNullable(histories.get(flow).readVersions().byFlowId().get(flowId))
        .map(Map.Entry::getKey);
  }

  /** Falls back to the highest version if no recorded submission's version has a run. */
  private Optional<FlowVersion> findLatestVersion(NamedFlow flow) {
    History history = histories.get(flow);
    // A version is stored no later than its submission, so the versions are read last.
    List<SubmissionHistory.Entry> submissions =
        history.readSubmissions(Versions.NONE).submissions();
    Versions versions = history.readVersions();
    return Stream.concat(
            submissions.stream()
                .flatMap(entry -> Stream.ofNullable(versions.byFlowId().get(entry.flowId()))),
            versions.byNumber().descendingMap().entrySet().stream())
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

  /**
   * Lists the running live and on-seal runs that a version's owner has submitted under its name.
   */
  private List<RunStatus> listRunningStreams(NamedFlow flow, ContentHash flowId) {
    return listPublishingStreams(flow, flowId).stream()
        .filter(run -> isSubmittedAs(run, flow))
        .toList();
  }

  /** Adds to {@link #listRunningStreams} those that the cluster has started for other flows. */
  public List<RunStatus> listPublishingStreams(NamedFlow flow, ContentHash flowId) {
    return flows.getFlowState(flowId, new WindowRange(0, 0)).runs().stream()
        .map(RunningRun::status)
        .filter(FlowRegistry::isRunningStream)
        .filter(run ->
            isSubmittedAs(run, flow) || RunMetadata.decode(run.metadata()).isStartedByCluster())
        .toList();
  }

  private static boolean isSubmittedAs(RunStatus run, NamedFlow flow) {
    return run.owner().equals(flow.owner())
        && RunMetadata.decode(run.metadata()).isSubmittedAs(flow.name());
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

  /**
   * A prefix of one name's versions. Its maps are not modified.
   *
   * @param lastEntry the registry entry of the highest version
   */
  private record Versions(
      NavigableMap<Long, StoredVersion> byNumber,
      Map<ContentHash, Map.Entry<Long, StoredVersion>> byFlowId,
      @Nullable RegistryEntry lastEntry) {
    static final Versions NONE = new Versions(new TreeMap<>(), Map.of(), null);

    boolean containsAll(List<RunStatus> runs) {
      return runs.stream().allMatch(run -> byFlowId.containsKey(run.flowId()));
    }

    long getLastNumber() {
      return byNumber.isEmpty() ? 0 : byNumber.lastKey();
    }

    long getLastCreateTime() {
      return byNumber.isEmpty() ? Long.MIN_VALUE : byNumber.lastEntry().getValue().createTime();
    }

    Versions withEntries(NavigableMap<Long, RegistryEntry> entries) {
      if (entries.isEmpty()) {
        return this;
      }
      var extended =
          new Versions(
              new TreeMap<>(byNumber), new HashMap<>(byFlowId), entries.lastEntry().getValue());
      entries.forEach((number, entry) -> {
        StoredVersion version = VersionedRecords.decode(entry.value(), StoredVersion.class);
        extended.byNumber.put(number, version);
        extended.byFlowId.put(version.flowId(), Map.entry(number, version));
      });
      return extended;
    }
  }

  /** Caches one name's versions, which each use checks against the catalog. */
  private final class History {
    private final NamedFlow flow;
    private final String keyPrefix;
    private final AtomicReference<Versions> cachedVersions = new AtomicReference<>(Versions.NONE);

    History(NamedFlow flow) {
      this.flow = flow;
      keyPrefix = formatKeyPrefix(flow);
    }

    Versions getCachedVersions() {
      return requireNonNull(cachedVersions.get());
    }

    String getKey(long version) {
      return keyPrefix + HexFormat.of().toHexDigits(version);
    }

    /** A recovery loses only a log's tail, so the cache is valid if its last entry is stored. */
    Versions readVersions() {
      Versions cached = getCachedVersions();
      RegistryEntry lastEntry = cached.lastEntry();
      NavigableMap<Long, RegistryEntry> stored = fetchVersions(Math.max(1, cached.getLastNumber()));
      RegistryEntry storedLast = stored.remove(cached.getLastNumber());
      Versions current =
          lastEntry == null
                  || (storedLast != null && Arrays.equals(lastEntry.value(), storedLast.value()))
              ? cached.withEntries(stored)
              : Versions.NONE.withEntries(fetchVersions(1));
      cachedVersions.compareAndSet(cached, current);
      return current;
    }

    /** Caches the versions among {@code writes}, which the catalog has added to {@code base}. */
    void cacheWrites(Versions base, List<PutEntry> writes) {
      NavigableMap<Long, RegistryEntry> added = new TreeMap<>();
      for (PutEntry write : writes) {
        if (write.namespace().equals(VERSIONS)) {
          added.put(
              base.getLastNumber() + added.size() + 1,
              new RegistryEntry(write.key(), RegistryEntry.ABSENT + 1, write.value()));
        }
      }
      if (!added.isEmpty()) {
        cachedVersions.set(base.withEntries(added));
      }
    }

    NavigableMap<Long, StoredVersion> readExistingVersions() {
      NavigableMap<Long, StoredVersion> existing = readVersions().byNumber();
      if (existing.isEmpty()) {
        throw createUnknownFlowError(flow);
      }
      return existing;
    }

    SubmissionHistory readSubmissions(Versions versions) {
      return SubmissionHistory.decode(findSubmissionEntry(), versions.getLastCreateTime());
    }

    Optional<RegistryEntry> findSubmissionEntry() {
      return cluster.catalog().findEntry(SubmissionHistory.NAMESPACE, keyPrefix);
    }

    /** Skips the keys of other flows, whose names continue this one's after a slash. */
    private NavigableMap<Long, RegistryEntry> fetchVersions(long firstVersion) {
      NavigableMap<Long, RegistryEntry> stored = new TreeMap<>();
      String afterKey = getKey(firstVersion - 1);
      List<RegistryEntry> page;
      do {
        page = cluster.catalog().call(new CatalogQuery.ListEntries(VERSIONS, keyPrefix, afterKey));
        for (RegistryEntry entry : page) {
          afterKey = entry.key();
          String suffix = afterKey.substring(keyPrefix.length());
          if (VERSION_SUFFIX.matcher(suffix).matches()) {
            stored.put(HexFormat.fromHexDigitsToLong(suffix), entry);
          }
        }
      } while (CatalogQuery.ListEntries.isFullPage(page));
      return stored;
    }
  }
}
