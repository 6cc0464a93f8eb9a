package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.flow.plan.ColumnAdjustment;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses an adjustment that doubles the jumps of its column at the recorded splits, instead of
 * removing them. Only the data can show that, because columns have no unit. Thread-safe.
 */
final class SplitDirections {
  /** A smaller ratio, such as a dividend's, is lost in the column's other changes. */
  private static final double MIN_LOG_RATIO = Math.log(1.49);

  private static final int MAX_SPLIT_COUNT = 5;

  /** A volume can fall at one split by chance, so fewer count only if its name agrees. */
  private static final int MIN_SPLIT_COUNT = 3;

  private static final int MIN_BAR_COUNT_PER_SIDE = 5;
  private static final long MAX_READ_BYTE_COUNT = 128 << 20;
  private static final long MAX_RATIO_COUNT = 1 << 20;
  private static final int MAX_SEGMENT_COUNT = 256;

  /** {@code value} is NaN for a null or a deletion. */
  private record Cell(String key, long eventTime, long ordinal, double value) {}

  /** A live dataset is sampled again only once it has doubled. */
  private record ColumnKey(ContentHash datasetId, long rowCount, String name) {
    static ColumnKey of(DatasetInfo dataset, String name) {
      long rowCount = dataset.statistics().rowCount();
      return new ColumnKey(
          dataset.datasetId(), dataset.isLive() ? -Long.highestOneBit(rowCount) : rowCount, name);
    }
  }

  private record JumpKey(ColumnKey column, List<Cell> splits, long barDuration, int maxCount) {}

  private final InputTimes.ManifestReader manifests;
  private final Function<SegmentRef, Segment> loader;
  private final AsyncCache<ColumnKey, List<Cell>> splitsByColumn = createCache();
  private final AsyncCache<JumpKey, List<Double>> exponentsByColumn = createCache();

  SplitDirections(InputTimes.ManifestReader manifests, Function<SegmentRef, Segment> loader) {
    this.manifests = manifests;
    this.loader = loader;
  }

  /** Returns a note on each adjustment that only its name, or only a few splits, contradict. */
  List<String> checkAdjustments(BoundFlow flow) {
    return ColumnAdjustment.listAdjustments(flow.plan()).stream()
        .flatMap(adjustment -> checkAdjustment(flow, adjustment).stream())
        .toList();
  }

  private Optional<String> checkAdjustment(BoundFlow flow, ColumnAdjustment adjustment) {
    List<Double> exponents = getExponents(flow, adjustment);
    int exponent = adjustment.exponent();
    boolean contradictsName = adjustment.getNamedExponent() == -exponent;
    if (!exponents.isEmpty() && exponents.stream().allMatch(each -> each * exponent < -0.5)) {
      String problem =
          adjustment.describeReversal(
              "that enlarges its jump at each of %d sampled splits".formatted(exponents.size()));
      if (exponents.size() >= MIN_SPLIT_COUNT || contradictsName) {
        throw new FencelineException(ErrorCode.COMPILE_ERROR, problem);
      }
      return Optional.of(problem);
    }
    boolean isConfirmed =
        2 * exponents.stream().filter(each -> each * exponent > 0.5).count() > exponents.size();
    return contradictsName && !isConfirmed
        ? Optional.of(adjustment.describeReversal("its name suggests the opposite"))
        : Optional.empty();
  }

  /** Returns, for each sampled split, the power of its ratio by which the column jumps. */
  private List<Double> getExponents(BoundFlow flow, ColumnAdjustment adjustment) {
    ColumnAdjustment.InputColumn column = adjustment.column();
    ColumnAdjustment.InputColumn ratios = adjustment.ratios();
    if (ratios == null || ratios.input().upstream() != null || column.input().upstream() != null) {
      return List.of();
    }
    DatasetInfo ratioDataset = flow.getDataset(ratios.input());
    List<Cell> splits =
        getOrLoad(
            splitsByColumn,
            ColumnKey.of(ratioDataset, ratios.name()),
            () -> sampleSplits(ratioDataset, ratios.name()));
    DatasetInfo dataset = flow.getDataset(column.input());
    Schedule schedule = flow.plan().getSchedule();
    ColumnKey columnKey = ColumnKey.of(dataset, column.name());
    IntFunction<List<Double>> sampler =
        maxCount ->
            getOrLoad(
                exponentsByColumn,
                new JumpKey(columnKey, splits, schedule.getBarDuration(), maxCount),
                () ->
                    splits.stream()
                        .map(split -> measureExponent(dataset, column.name(), schedule, split))
                        .filter(Double::isFinite)
                        .limit(maxCount)
                        .toList());
    // The usual flow reads only one split, which agrees with it and with its column's name.
    boolean isUsual =
        adjustment.getNamedExponent() == adjustment.exponent()
            && sampler.apply(1).stream().noneMatch(each -> each * adjustment.exponent() < -0.5);
    return isUsual ? List.of() : sampler.apply(MAX_SPLIT_COUNT);
  }

  /** Samples the newest splits, and more than it needs, since a dataset can lack their keys. */
  private List<Cell> sampleSplits(DatasetInfo dataset, String name) {
    return dataset.statistics().rowCount() > MAX_RATIO_COUNT
        ? List.of()
        : readCells(dataset, name, null, SegmentFilter.ALL).stream()
            .filter(cell -> cell.value > 0 && Math.abs(Math.log(cell.value)) > MIN_LOG_RATIO)
            .sorted(Comparator.comparingLong(Cell::eventTime).reversed().thenComparing(Cell::key))
            .limit(2 * MAX_SPLIT_COUNT)
            .toList();
  }

  /** Returns NaN if the column has no positive values on both sides of the split. */
  private double measureExponent(DatasetInfo dataset, String name, Schedule schedule, Cell split) {
    long bar = schedule.findBar(split.eventTime);
    if (bar < schedule.getFirstBar() || bar > schedule.getLastBar()) {
      return Double.NaN;
    }
    // Each side covers a whole day, because a volume depends on the time of day.
    long barCount =
        Math.max(
            MIN_BAR_COUNT_PER_SIDE,
            schedule.getCalendar() == null
                ? Times.DAY / schedule.getBarDuration()
                : schedule.getMaxBarsPerSession());
    long startTime = schedule.getBarStart(Math.max(schedule.getFirstBar(), bar - barCount));
    long splitTime = schedule.getBarStart(bar);
    long endTime = schedule.getBarEnd(Math.min(schedule.getLastBar(), bar + barCount - 1));
    List<Cell> cells =
        readCells(dataset, name, split.key, SegmentFilter.ofEventTimes(startTime, endTime));
    return Math.log(findMedian(cells, splitTime, endTime) / findMedian(cells, startTime, splitTime))
        / Math.log(split.value);
  }

  private static double findMedian(List<Cell> cells, long startTime, long endTime) {
    double[] values =
        cells.stream()
            .filter(cell -> cell.eventTime > startTime && cell.eventTime <= endTime)
            .mapToDouble(Cell::value)
            .sorted()
            .toArray();
    return values.length == 0 ? Double.NaN : values[values.length / 2];
  }

  /**
   * Reads the last appended value for each event time of {@code key}, or of all keys if null. Reads
   * none if the segments are too large.
   */
  private List<Cell> readCells(
      DatasetInfo dataset, String name, @Nullable String key, SegmentFilter filter) {
    return manifests.readSegments(
        dataset,
        filter.withOrdinals(0, dataset.statistics().rowCount()),
        MAX_SEGMENT_COUNT,
        segments -> {
          List<Cell> cells = new ArrayList<>();
          if (segments.size() <= MAX_SEGMENT_COUNT
              && segments.stream().mapToLong(each -> each.blob().byteCount()).sum()
                  <= MAX_READ_BYTE_COUNT) {
            segments.forEach(segment -> addCells(cells, loader.apply(segment), name, key));
          }
          return cells.stream()
              .collect(
                  Collectors.toMap(
                      cell -> Map.entry(cell.key, cell.eventTime),
                      cell -> cell,
                      BinaryOperator.maxBy(Comparator.comparingLong(Cell::ordinal))))
              .values()
              .stream()
              .filter(cell -> !Double.isNaN(cell.value))
              .toList();
        });
  }

  private static void addCells(
      List<Cell> cells, Segment segment, String name, @Nullable String key) {
    int columnIndex = segment.getSchema().indexOf(name);
    int keyIndex = key == null ? 0 : segment.getKeys().findIndex(key);
    if (columnIndex < 0 || keyIndex < 0) {
      return;
    }
    RecordBatch rows =
        key == null
            ? segment.readBatch()
            : segment.readBatch(segment.getKeyStart(keyIndex), segment.getKeyStart(keyIndex + 1));
    for (int row = 0; row < rows.rowCount(); row++) {
      double value =
          !rows.deleted()[row]
                  && rows.columns().get(columnIndex).getValue(row) instanceof Number number
              ? number.doubleValue()
              : Double.NaN;
      cells.add(
          new Cell(
              rows.keys()[rows.keyCodes()[row]],
              rows.eventTimes()[row],
              rows.ordinals()[row],
              value));
    }
  }

  private static <K, V> V getOrLoad(AsyncCache<K, V> cache, K key, Supplier<V> supplier) {
    return Futures.await(cache.get(key, _ -> supplier.get()).copy());
  }

  private static <K, V> AsyncCache<K, V> createCache() {
    return Caffeine.newBuilder()
        .executor(Thread::startVirtualThread)
        .maximumSize(1_024)
        .buildAsync();
  }
}
