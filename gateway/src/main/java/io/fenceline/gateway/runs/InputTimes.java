package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.StringTable;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Caches summaries of datasets' times for the checks of a submission, so that only the first run
 * over new content reads segments. Thread-safe.
 */
public final class InputTimes {
  private static final int MAX_PREPARATION_SECONDS = 5;
  private static final int MAX_CONCURRENT_READ_COUNT = 4;
  private static final long CHUNK_WINDOW_COUNT = 1 << 19;
  private static final long MAX_KEY_SCAN_BYTE_COUNT = 128 << 20;
  private static final int MAX_LISTED_KEY_COUNT = 100_000;
  private static final int MAX_KEY_SCAN_SEGMENT_COUNT = 256;

  /** Each range samples the few rows of a table such as splits again, so such segments are kept. */
  private static final int MAX_CACHED_SEGMENT_BYTE_COUNT = 512 << 10;

  /** Of a longer manifest, a summary reads only a sample. */
  private static final int SAMPLED_SEGMENT_COUNT = DatasetTimes.MAX_SCANNED_SEGMENT_COUNT;

  /** A sample can hold revisions without their records, so a larger one confirms late records. */
  private static final int CONFIRMING_SEGMENT_COUNT = 1 << 16;

  /** See {@link RecordScanner#readSegments}. */
  interface ManifestReader {
    <T> T readSegments(
        DatasetInfo dataset,
        SegmentFilter filter,
        int maxCount,
        Function<List<SegmentRef>, T> reader);
  }

  private record ContentKey(ContentHash datasetId, long rowCount) {
    static ContentKey of(DatasetInfo dataset) {
      return new ContentKey(dataset.datasetId(), dataset.statistics().rowCount());
    }

    /** A live dataset grows all the time, so its key changes only when it has doubled. */
    static ContentKey ofSummary(DatasetInfo dataset) {
      long rowCount = dataset.statistics().rowCount();
      return new ContentKey(
          dataset.datasetId(), dataset.isLive() ? -Long.highestOneBit(rowCount) : rowCount);
    }
  }

  private record LatenessKey(
      ContentKey content, ContentHash calendarVersion, long barStep, long delay) {}

  /** The row count and duration since {@code startTime} are rounded down to powers of two. */
  private record RecentKey(ContentHash datasetId, long startTime, long rowCount, long duration) {}

  /** Identifies the last bars of {@code windows}, and their as-of times. */
  private record BarsKey(
      ContentHash calendarVersion, long barStep, long windowStep, long delay, WindowRange windows) {
    static BarsKey of(Schedule schedule, WindowRange windows) {
      return new BarsKey(
          schedule.getCalendarVersion(),
          schedule.getBarStep(),
          schedule.getWindowStep(),
          schedule.getDelay(),
          windows);
    }
  }

  private record RangeKey(ContentKey content, long startTime, long endTime) {}

  private record SamplesKey(ContentKey content, List<SegmentTimes.Sample> samples) {}

  private record LateRangeKey(LatenessKey lateness, long startTime, long endTime) {}

  private record SegmentBarsKey(SegmentRef segment, @Nullable List<String> keys, BarsKey bars) {}

  private record LateBarsKey(ContentKey content, @Nullable List<String> keys, BarsKey bars) {}

  private final ManifestReader manifests;
  private final SegmentLoader loader;
  private final SegmentLoader timeLoader;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READ_COUNT, true);
  private final AsyncCache<SegmentRef, Segment> smallSegments =
      createCache(segment -> 4_096 + (int) segment.getMemory().byteSize());
  private final AsyncCache<SegmentRef, SegmentTimes> segmentTimes =
      createCache(SegmentTimes::estimateByteCount);
  private final AsyncCache<ContentKey, DatasetTimes> datasetTimes =
      createCache(DatasetTimes::estimateByteCount);
  private final AsyncCache<RecentKey, DatasetTimes> recentTimes =
      createCache(DatasetTimes::estimateByteCount);
  private final AsyncCache<RangeKey, DatasetTimes> rangeTimes =
      createCache(DatasetTimes::estimateByteCount);
  private final AsyncCache<ContentKey, List<Long>> earliestEventTimes =
      createCache(times -> 24 * times.size());
  private final AsyncCache<ContentKey, Long> earliestEventTimeBounds = createCache(_ -> Long.BYTES);
  private final AsyncCache<SegmentBarsKey, LastBarTimes> segmentBarTimes =
      createCache(LastBarTimes::estimateByteCount);
  private final AsyncCache<LateBarsKey, LateBars> lateBars = createCache(_ -> 256);
  private final AsyncCache<SamplesKey, Set<SegmentTimes.Sample>> revisions =
      createCache(_ -> 100 * DatasetTimes.SAMPLE_COUNT);
  private final AsyncCache<LateRangeKey, Boolean> lateRanges = createCache(_ -> 1);
  private final AsyncCache<LatenessKey, OptionalLong> usualLatenesses =
      createCache(_ -> Long.BYTES);

  private final AsyncCache<ContentKey, Set<String>> sampledKeys =
      createCache(InputTimes::estimateKeyBytes);
  private final AsyncCache<ContentKey, Optional<Set<String>>> allKeys =
      createCache(keys -> estimateKeyBytes(keys.orElse(Set.of())));

  InputTimes(ManifestReader manifests, SegmentLoader loader) {
    this(manifests, loader, loader);
  }

  /** {@code timeLoader} can omit a segment's ids and values. */
  private InputTimes(ManifestReader manifests, SegmentLoader loader, SegmentLoader timeLoader) {
    this.manifests = new SegmentListCache(manifests);
    this.loader = loader;
    this.timeLoader = timeLoader;
  }

  public InputTimes(RecordScanner scanner) {
    this(scanner::readSegments, scanner::loadSegment, scanner::loadSegmentTimes);
  }

  /** Summarizes a new snapshot's datasets, so that its first run here waits for no store. */
  public void prepareSnapshot(Snapshot snapshot) {
    Runnable preparation = () -> snapshot.datasets().forEach(this::getTimes);
    // A run repeats whatever fails, and joins whatever is unfinished.
    CompletableFuture.runAsync(preparation, Thread::startVirtualThread)
        .exceptionally(_ -> null)
        .completeOnTimeout(null, MAX_PREPARATION_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  DatasetTimes getTimes(DatasetInfo dataset) {
    return getOrLoad(
        datasetTimes,
        ContentKey.ofSummary(dataset),
        () ->
            readSegments(
                dataset,
                SegmentFilter.ALL.withSampleSize(SAMPLED_SEGMENT_COUNT),
                segments ->
                    hasAllRows(dataset, segments)
                        ? DatasetTimes.summarizeDataset(segments, this::summarize)
                        : DatasetTimes.sampleSegments(segments, this::summarize)));
  }

  Set<String> getSampledKeys(DatasetInfo dataset) {
    return getOrLoad(
        sampledKeys,
        ContentKey.ofSummary(dataset),
        () ->
            getTimes(dataset).samples().stream()
                .map(SegmentTimes.Sample::key)
                .collect(Collectors.toSet()));
  }

  /** Returns nothing if the dataset has too many bytes, segments or keys. */
  Optional<Set<String>> findAllKeys(DatasetInfo dataset) {
    return getOrLoad(
        allKeys,
        ContentKey.of(dataset),
        () -> readSegments(dataset, SegmentFilter.ALL, SAMPLED_SEGMENT_COUNT, this::readAllKeys));
  }

  private Optional<Set<String>> readAllKeys(List<SegmentRef> segments) {
    if (segments.size() > MAX_KEY_SCAN_SEGMENT_COUNT
        || segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum()
            > MAX_KEY_SCAN_BYTE_COUNT) {
      return Optional.empty();
    }
    Set<String> keys = new HashSet<>();
    for (SegmentRef segment : segments) {
      StringTable table = readSegment(segment, Segment::getKeys);
      for (int index = 0; index < table.size(); index++) {
        if (keys.add(table.getString(index)) && keys.size() > MAX_LISTED_KEY_COUNT) {
          return Optional.empty();
        }
      }
    }
    return Optional.of(keys);
  }

  private static int estimateKeyBytes(Set<String> keys) {
    return keys.stream().mapToInt(key -> 96 + key.length()).sum();
  }

  /** See {@link DatasetDelays#findUsualLateness}. */
  OptionalLong findUsualLateness(DatasetInfo dataset, Schedule schedule) {
    return getOrLoad(
        usualLatenesses,
        new LatenessKey(
            ContentKey.ofSummary(dataset),
            schedule.getCalendarVersion(),
            schedule.getBarStep(),
            schedule.getDelay()),
        () -> findUsualLateness(dataset, schedule, SAMPLED_SEGMENT_COUNT));
  }

  private OptionalLong findUsualLateness(DatasetInfo dataset, Schedule schedule, int sampleSize) {
    return readSegments(
        dataset,
        SegmentFilter.ALL.withSampleSize(sampleSize),
        segments -> {
          OptionalLong lateness =
              new DatasetDelays(dataset, segments, this::summarize).findUsualLateness(schedule);
          return lateness.isEmpty()
                  || sampleSize == CONFIRMING_SEGMENT_COUNT
                  || hasAllRows(dataset, segments)
              ? lateness
              : findUsualLateness(dataset, schedule, CONFIRMING_SEGMENT_COUNT);
        });
  }

  private static boolean hasAllRows(DatasetInfo dataset, List<SegmentRef> segments) {
    return segments.stream().mapToLong(each -> each.statistics().rowCount()).sum()
        >= dataset.statistics().rowCount();
  }

  /** Returns a sample of the rows that became known after {@code startTime}. */
  DatasetTimes getRecentTimes(DatasetInfo dataset, long startTime) {
    long maxKnownTime = dataset.statistics().maxKnownTime();
    if (maxKnownTime <= startTime) {
      return new DatasetTimes(List.of(), null);
    }
    DatasetTimes times =
        readSegments(
            dataset,
            SegmentFilter.ofKnownTimesAfter(startTime).withSampleSize(SAMPLED_SEGMENT_COUNT),
            recent -> {
              long rowCount = recent.stream().mapToLong(each -> each.statistics().rowCount()).sum();
              // The duration renews the sample even if a compaction has added many earlier rows.
              var key =
                  new RecentKey(
                      dataset.datasetId(),
                      startTime,
                      Long.highestOneBit(rowCount),
                      Long.highestOneBit(maxKnownTime - startTime));
              return getOrLoad(
                  recentTimes, key, () -> DatasetTimes.sampleSegments(recent, this::summarize));
            });
    return new DatasetTimes(
        times.samples().stream().filter(sample -> sample.knownTime() > startTime).toList(), null);
  }

  /** Reads a sample of the rows whose event times are in ({@code startTime}, {@code endTime}]. */
  List<SegmentTimes.Sample> sampleRange(DatasetInfo dataset, long startTime, long endTime) {
    Function<SegmentRef, RangeSample> sampler =
        segment ->
            segment.blob().byteCount() > MAX_CACHED_SEGMENT_BYTE_COUNT
                ? readSegment(
                    segment, loaded -> RangeSample.sampleSegment(loaded, startTime, endTime))
                : RangeSample.sampleSegment(
                    getOrLoad(smallSegments, segment, () -> readSegment(segment, loaded -> loaded)),
                    startTime,
                    endTime);
    Function<List<SegmentRef>, List<RangeSample>> reader =
        segments ->
            RangeSample.selectSegments(segments).stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, sampler))
                .toList();
    SegmentFilter filter =
        SegmentFilter.ofEventTimes(startTime, endTime).withSampleSize(SAMPLED_SEGMENT_COUNT);
    return getOrLoad(
            rangeTimes,
            new RangeKey(ContentKey.of(dataset), startTime, endTime),
            () ->
                new DatasetTimes(
                    RangeSample.mergeSamples(readSegments(dataset, filter, reader)), null))
        .samples();
  }

  /**
   * Omits each sample whose key and event time have a row that was known earlier. Omits all if that
   * would read more than {@link DatasetTimes} scans. {@code samples} must not be empty.
   */
  List<SegmentTimes.Sample> omitRevisions(DatasetInfo dataset, List<SegmentTimes.Sample> samples) {
    LongSummaryStatistics times =
        samples.stream().mapToLong(SegmentTimes.Sample::eventTime).summaryStatistics();
    Set<SegmentTimes.Sample> omitted =
        getOrLoad(
            revisions,
            new SamplesKey(ContentKey.of(dataset), samples),
            () ->
                readSegments(
                    dataset,
                    SegmentFilter.ofEventTimes(times.getMin() - 1, times.getMax()),
                    DatasetTimes.MAX_SCANNED_SEGMENT_COUNT,
                    segments -> findRevisions(segments, samples)));
    return samples.stream().filter(sample -> !omitted.contains(sample)).toList();
  }

  private Set<SegmentTimes.Sample> findRevisions(
      List<SegmentRef> segments, List<SegmentTimes.Sample> samples) {
    if (segments.size() > DatasetTimes.MAX_SCANNED_SEGMENT_COUNT
        || segments.stream().mapToLong(segment -> segment.blob().byteCount()).sum()
            > DatasetTimes.MAX_SCANNED_BYTE_COUNT) {
      return Set.copyOf(samples);
    }
    return segments.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READ_COUNT,
                segment ->
                    readSegment(
                        timeLoader,
                        segment,
                        loaded -> SegmentTimes.selectRevisions(loaded, samples))))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** See {@link LateRecords#canBeNoted}. Reads no segment. */
  boolean canHaveManyLateRecords(
      DatasetInfo dataset, Schedule schedule, long startTime, long endTime) {
    var lateness =
        new LatenessKey(
            ContentKey.of(dataset),
            schedule.getCalendarVersion(),
            schedule.getBarStep(),
            schedule.getDelay());
    return getOrLoad(
        lateRanges,
        new LateRangeKey(lateness, startTime, endTime),
        () ->
            readSegments(
                dataset,
                SegmentFilter.ofEventTimes(startTime, endTime)
                    .withSampleSize(SAMPLED_SEGMENT_COUNT),
                segments -> LateRecords.canBeNoted(segments, schedule, startTime, endTime)));
  }

  /** Returns the sorted event times of the first {@link SegmentTimes#EARLIEST_ROW_COUNT} rows. */
  List<Long> getEarliestEventTimes(DatasetInfo dataset) {
    return getOrLoad(
        earliestEventTimes,
        ContentKey.of(dataset),
        () ->
            readSegments(
                dataset,
                SegmentFilter.ofEventTimes(Long.MIN_VALUE, getEarliestEventTimeBound(dataset)),
                this::readEarliestEventTimes));
  }

  /** Returns an upper bound of the last of {@link #getEarliestEventTimes}, reading no segment. */
  long getEarliestEventTimeBound(DatasetInfo dataset) {
    return getOrLoad(
        earliestEventTimeBounds,
        ContentKey.of(dataset),
        () ->
            readSegments(
                dataset,
                SegmentFilter.ALL.withSampleSize(SAMPLED_SEGMENT_COUNT),
                segments ->
                    segments.stream()
                        .map(SegmentRef::statistics)
                        .filter(each -> each.rowCount() >= SegmentTimes.EARLIEST_ROW_COUNT)
                        .mapToLong(SegmentStatistics::maxEventTime)
                        .reduce(dataset.statistics().maxEventTime(), Math::min)));
  }

  /**
   * Considers the records of {@code keys}, or all if that is null. Checks none if that would read
   * more than {@link DatasetTimes} scans.
   */
  LateBars findLateBars(
      DatasetInfo dataset, @Nullable List<String> keys, Schedule schedule, WindowRange windows) {
    return getOrLoad(
        lateBars,
        new LateBarsKey(ContentKey.of(dataset), keys, BarsKey.of(schedule, windows)),
        () -> {
          // The summary of a live dataset can lack half of its rows.
          NavigableMap<Long, Long> firstKnownTimes =
              dataset.isLive() || keys != null ? null : getTimes(dataset).firstKnownTimes();
          return firstKnownTimes == null
              ? readSegments(
                  dataset,
                  createFilter(schedule, windows),
                  DatasetTimes.MAX_SCANNED_SEGMENT_COUNT,
                  segments -> scanLateBars(segments, keys, schedule, windows))
              : countLateBars(
                  schedule, windows, (_, times) -> firstKnownTimes.forEach(times::addRecord));
        });
  }

  /** Selects the segments that {@link #selectSegments} does. */
  private static SegmentFilter createFilter(Schedule schedule, WindowRange windows) {
    return SegmentFilter.ofEventTimes(
        windows.start() <= schedule.getFirstWindow()
            ? Long.MIN_VALUE
            : schedule.getWindowEnd(windows.start() - 1),
        windows.end() > schedule.getLastWindow()
            ? Long.MAX_VALUE
            : schedule.getWindowEnd(windows.end() - 1));
  }

  private LateBars scanLateBars(
      List<SegmentRef> segments,
      @Nullable List<String> keys,
      Schedule schedule,
      WindowRange windows) {
    LongSummaryStatistics reads =
        listChunks(windows).stream()
            .flatMap(chunk -> selectSegments(segments, schedule, chunk.intersect(windows)))
            .mapToLong(segment -> segment.blob().byteCount())
            .summaryStatistics();
    if (segments.size() > DatasetTimes.MAX_SCANNED_SEGMENT_COUNT
        || reads.getSum() > DatasetTimes.MAX_SCANNED_BYTE_COUNT
        || reads.getCount() > DatasetTimes.MAX_SCANNED_SEGMENT_COUNT) {
      return LateBars.createUnchecked();
    }
    return countLateBars(
        schedule,
        windows,
        (chunk, times) -> {
          Consumer<Stream<SegmentRef>> scan =
              selected ->
                  selected
                      .gather(
                          Gatherers.mapConcurrent(
                              MAX_CONCURRENT_READ_COUNT,
                              segment -> getLastBarTimes(segment, keys, schedule, chunk)))
                      .forEach(times::addAll);
          List<SegmentRef> candidates =
              selectSegments(segments, schedule, times.getWindows()).toList();
          // In dense data, one segment for each time gives every bar a record that is on time.
          Set<SegmentRef> disjoint = selectDisjointSegments(candidates);
          scan.accept(disjoint.stream());
          scan.accept(
              candidates.stream()
                  .filter(segment ->
                      !disjoint.contains(segment)
                          && times.needsSegment(
                              findWindows(segment, schedule), segment.statistics())));
        });
  }

  /** Selects segments whose event times do not overlap, and prefers those with the most rows. */
  private static Set<SegmentRef> selectDisjointSegments(List<SegmentRef> segments) {
    NavigableMap<Long, SegmentRef> selectedByStart = new TreeMap<>();
    segments.stream()
        .sorted(Comparator.comparingInt(segment -> -segment.statistics().rowCount()))
        .forEachOrdered(segment -> {
          SegmentStatistics statistics = segment.statistics();
          var previous = selectedByStart.floorEntry(statistics.maxEventTime());
          if (previous == null
              || previous.getValue().statistics().maxEventTime() < statistics.minEventTime()) {
            selectedByStart.put(statistics.minEventTime(), segment);
          }
        });
    return new LinkedHashSet<>(selectedByStart.values());
  }

  /** {@code reader} fills in the times of those of {@code windows} that are in one chunk. */
  private static LateBars countLateBars(
      Schedule schedule, WindowRange windows, BiConsumer<WindowRange, LastBarTimes> reader) {
    var bars = new LateBars();
    for (WindowRange chunk : listChunks(windows)) {
      var times = new LastBarTimes(schedule, chunk.intersect(windows));
      reader.accept(chunk, times);
      bars.addWindows(schedule, times);
    }
    return bars;
  }

  /** Chunks bound the memory. They are aligned, so that runs over other ranges share the cache. */
  private static List<WindowRange> listChunks(WindowRange windows) {
    return LongStream.range(
            Math.floorDiv(windows.start(), CHUNK_WINDOW_COUNT),
            Math.ceilDiv(windows.end(), CHUNK_WINDOW_COUNT))
        .mapToObj(
            index -> new WindowRange(index * CHUNK_WINDOW_COUNT, (index + 1) * CHUNK_WINDOW_COUNT))
        .toList();
  }

  private static Stream<SegmentRef> selectSegments(
      List<SegmentRef> segments, Schedule schedule, WindowRange windows) {
    return segments.stream()
        .filter(segment -> !findWindows(segment, schedule).intersect(windows).isEmpty());
  }

  private static WindowRange findWindows(SegmentRef segment, Schedule schedule) {
    SegmentStatistics statistics = segment.statistics();
    return new WindowRange(
        WindowResolver.findWindowOf(schedule, statistics.minEventTime()),
        Math.min(
                WindowResolver.findWindowOf(schedule, statistics.maxEventTime()),
                schedule.getLastWindow())
            + 1);
  }

  private LastBarTimes getLastBarTimes(
      SegmentRef segment, @Nullable List<String> keys, Schedule schedule, WindowRange chunk) {
    WindowRange windows = findWindows(segment, schedule).intersect(chunk);
    return getOrLoad(
        segmentBarTimes,
        new SegmentBarsKey(segment, keys, BarsKey.of(schedule, windows)),
        () ->
            readSegment(
                timeLoader,
                segment,
                loaded -> {
                  var times = new LastBarTimes(schedule, windows);
                  times.addSegment(loaded, keys);
                  return times;
                }));
  }

  private List<Long> readEarliestEventTimes(List<SegmentRef> segments) {
    int count = SegmentTimes.EARLIEST_ROW_COUNT;
    var times = new ArrayList<Long>();
    for (SegmentRef segment :
        segments.stream()
            .sorted(Comparator.comparingLong(each -> each.statistics().minEventTime()))
            .toList()) {
      if (times.size() >= count && times.get(count - 1) <= segment.statistics().minEventTime()) {
        break;
      }
      times.addAll(summarizeSegment(segment).earliestEventTimes());
      times.sort(null);
    }
    return List.copyOf(times.subList(0, Math.min(count, times.size())));
  }

  private <T> T readSegments(
      DatasetInfo dataset, SegmentFilter filter, Function<List<SegmentRef>, T> reader) {
    return readSegments(dataset, filter, Integer.MAX_VALUE, reader);
  }

  /** Leaves out the segments that were appended after the moment of {@code dataset}. */
  private <T> T readSegments(
      DatasetInfo dataset,
      SegmentFilter filter,
      int maxCount,
      Function<List<SegmentRef>, T> reader) {
    return manifests.readSegments(dataset, filter, maxCount, reader);
  }

  private List<SegmentTimes> summarize(List<SegmentRef> segments) {
    return segments.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, this::summarizeSegment))
        .toList();
  }

  private SegmentTimes summarizeSegment(SegmentRef segment) {
    return getOrLoad(
        segmentTimes, segment, () -> readSegment(segment, SegmentTimes::summarizeSegment));
  }

  private <T> T readSegment(SegmentRef segment, Function<Segment, T> reader) {
    return readSegment(loader, segment, reader);
  }

  private <T> T readSegment(SegmentLoader source, SegmentRef segment, Function<Segment, T> reader) {
    readPermits.acquireUninterruptibly();
    try {
      return reader.apply(source.load(segment));
    } finally {
      readPermits.release();
    }
  }

  private static <K, V> V getOrLoad(AsyncCache<K, V> cache, K key, Supplier<V> loader) {
    return Futures.await(cache.get(key, _ -> loader.get()).copy());
  }

  private static <K, V> AsyncCache<K, V> createCache(ToIntFunction<V> sizeEstimator) {
    return HeapCaches.buildAsyncCache(
        MemoryUse.INPUT_TIMES,
        Caffeine.newBuilder()
            .executor(Thread::startVirtualThread)
            .weigher((K _, V value) -> 256 + sizeEstimator.applyAsInt(value)));
  }
}
