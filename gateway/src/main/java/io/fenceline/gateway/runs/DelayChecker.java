package io.fenceline.gateway.runs;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.FlowSource;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.syntax.SourceExpander;
import io.fenceline.flow.syntax.Statement;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.flows.InputReads;
import io.fenceline.gateway.runs.SegmentTimes.Sample;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.GetBatchInterval;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares a flow's delay with the times at which its inputs' records became known. */
final class DelayChecker {
  /** A feed says little about its next records until it has this many, or this many late bars. */
  private static final int MIN_FEED_ROW_COUNT = 1_000;

  private static final int MIN_FEED_BAR_COUNT = 3;

  /**
   * A brief lag of a feed can explain fewer samples of a flow's keys than this, so those count only
   * if the other keys are late too.
   */
  private static final int MIN_KEY_SAMPLE_COUNT = 30;

  /** For this long after its first record a feed is slow, by less than this. */
  private static final long FEED_START_DURATION = 10 * Times.SECOND;

  /** With fewer of the dataset's samples in a run's range, the range is sampled by itself. */
  private static final int MIN_RANGE_SAMPLE_COUNT = 100;

  private final BoundFlow flow;
  private final Schedule schedule;
  private final InputReads reads;
  private final InputTimes inputTimes;

  DelayChecker(BoundFlow flow, InputReads reads, InputTimes inputTimes) {
    this.flow = flow;
    this.reads = reads;
    this.inputTimes = inputTimes;
    schedule = flow.plan().getSchedule();
  }

  /** Refuses a flow without a {@code delay} statement if most records just miss their own bar. */
  void checkDefaultDelay() {
    throwIfPresent(describeMissingDelay());
  }

  /**
   * As {@link #describeMissingDelay()}, for the records of {@code windows}. Also describes a stated
   * delay that most imported records miss. A stream has no such check, so neither has a run over
   * its live dataset.
   */
  Optional<String> describeRangeDelay(WindowRange windows) {
    if (schedule.getDelay() == 0) {
      return describeMissingDelay(dataset -> sampleWindows(dataset, windows), false, _ -> false);
    }
    return reads.listCurrentBarInputs().stream()
        .filter(input -> reads.isRequiredAtCurrentBar(input) && !flow.getDataset(input).isLive())
        .flatMap(input -> describeShortDelay(input, windows).stream())
        .findFirst()
        .map(problem ->
            problem
                + ". Raise the delay, list the timely keys in the input statement, or read the earlier records with latest(...) or ffill(...)");
  }

  /**
   * A sample can be a revision of a timely record in another segment, so a finding is confirmed.
   */
  private Optional<String> describeShortDelay(Input input, WindowRange windows) {
    LateRecords records = sampleLateRecords(input, windows);
    return records
        .describeShortDelay(input.name())
        .map(_ -> inputTimes.omitRevisions(flow.getDataset(input), records.samples()))
        .flatMap(samples -> new LateRecords(schedule, samples).describeShortDelay(input.name()));
  }

  /**
   * As {@link #checkDefaultDelay()}, for a stream. If its bars end between the batches of a paced
   * feed, its start ends the pacing, so that feed's records say nothing about the next ones.
   */
  void checkStreamDelay(Predicate<String> isPaced) {
    boolean endsPacing = !GetBatchInterval.isAligned(schedule.getBarDuration());
    throwIfPresent(
        describeMissingDelay(
            inputTimes::getTimes, false, name -> endsPacing && isPaced.test(name)));
  }

  private static void throwIfPresent(Optional<String> problem) {
    if (problem.isPresent()) {
      throw new FencelineException(ErrorCode.INVALID_ARGUMENT, problem.get());
    }
  }

  /** Returns the message with which {@link #checkDefaultDelay()} would refuse the flow. */
  Optional<String> describeMissingDelay() {
    return describeMissingDelay(inputTimes::getTimes, false, _ -> false);
  }

  /** Considers the records known after {@code startTime}. */
  Optional<String> describeMissingDelay(long startTime) {
    return describeMissingDelay(
        dataset -> inputTimes.getRecentTimes(dataset, startTime), true, _ -> false);
  }

  private Optional<String> describeMissingDelay(
      Function<DatasetInfo, DatasetTimes> sampler,
      boolean isRecent,
      Predicate<String> isExemptDataset) {
    if (schedule.getDelay() > 0) {
      return Optional.empty();
    }
    var names = new ArrayList<String>();
    long requiredDelay = 0;
    for (Input input : reads.listCurrentBarInputs()) {
      DatasetInfo dataset = flow.getDataset(input);
      DatasetTimes times = sampler.apply(dataset);
      List<Sample> samples = selectSamples(dataset, input.keys(), times);
      if (dataset.isLive()
          && samples.stream().distinct().count() < MIN_KEY_SAMPLE_COUNT
          && !isMostlyNearMisses(selectSamples(dataset, null, times))) {
        continue;
      }
      List<Sample> nearMisses = samples.stream().filter(this::isNearMiss).toList();
      boolean hasEvidence =
          (!isRecent
                  && (!dataset.isLive() || dataset.statistics().rowCount() >= MIN_FEED_ROW_COUNT))
              || nearMisses.stream()
                      .map(sample -> schedule.findBar(sample.eventTime()))
                      .distinct()
                      .count()
                  >= MIN_FEED_BAR_COUNT;
      if (hasEvidence && isMostlyNearMisses(samples) && !isExemptDataset.test(dataset.name())) {
        names.add("'" + input.name() + "'");
        for (Sample sample : nearMisses) {
          requiredDelay =
              Math.max(requiredDelay, measureLateness(sample.eventTime(), sample.knownTime()));
        }
      }
    }
    if (!names.isEmpty() && !hasDelayStatement(flow.definition().source())) {
      return Optional.of(
          "Most %s of %s become known after their own bar has ended, so a flow without a delay does not see them in that bar. Add the statement 'delay %s' to wait for them, or 'delay 0s' to use only what is known at the bar's end"
              .formatted(
                  isRecent ? "recent records" : "records",
                  String.join(" and ", names),
                  formatDelay(requiredDelay)));
    }
    return Optional.empty();
  }

  /** A flow with a delay waits for segments to be read only if many records can miss it. */
  private DatasetTimes sampleWindows(DatasetInfo dataset, WindowRange windows) {
    long startTime = schedule.getBarStart(findBars(windows).start());
    long endTime = schedule.getWindowEnd(windows.end() - 1);
    DatasetTimes times = inputTimes.getTimes(dataset);
    List<Sample> samples =
        times.samples().stream()
            .filter(sample -> sample.eventTime() > startTime && sample.eventTime() <= endTime)
            .toList();
    boolean isSufficient =
        samples.size() == times.samples().size()
            || samples.stream().distinct().count() >= MIN_RANGE_SAMPLE_COUNT
            || (schedule.getDelay() > 0
                && !inputTimes.canHaveManyLateRecords(dataset, schedule, startTime, endTime));
    return new DatasetTimes(
        isSufficient ? samples : inputTimes.sampleRange(dataset, startTime, endTime),
        times.firstKnownTimes());
  }

  private WindowRange findBars(WindowRange windows) {
    return new WindowRange(
        windows.start() == schedule.getFirstWindow()
            ? schedule.getFirstBar()
            : schedule.getLastBarOfWindow(windows.start() - 1) + 1,
        schedule.getLastBarOfWindow(windows.end() - 1) + 1);
  }

  /** Describes, for each input, the bars, records and keys of {@code windows} that were late. */
  List<String> describeLateBars(WindowRange windows) {
    var notes = new ArrayList<String>();
    for (Input input : reads.listCurrentBarInputs()) {
      LateBars bars = findLateBars(input, windows);
      if (bars.isUnchecked()) {
        notes.add(
            "The range has too many records of '%s' to check whether all of a bar's records miss the delay. Run it in parts to check that"
                .formatted(input.name()));
      }
      // `latest` finds a late record in a later bar, which is its purpose if most are late.
      if (bars.getLateBarCount() > 0
          && (reads.isAggregated(input) || 2 * bars.getLateBarCount() <= bars.getBarCount())) {
        notes.add(describeLateBars(input, bars));
      }
      if (reads.isAggregated(input)) {
        describeLateRecords(input, windows, bars).ifPresent(notes::add);
      }
    }
    return notes;
  }

  /** Describes the late records, unless they are few or {@code bars} accounts for them. */
  private Optional<String> describeLateRecords(Input input, WindowRange windows, LateBars bars) {
    return sampleLateRecords(input, windows)
        .describeRecords(
            input.name(), (double) bars.getLateBarCount() / Math.max(1, bars.getBarCount()));
  }

  private LateRecords sampleLateRecords(Input input, WindowRange windows) {
    DatasetInfo dataset = flow.getDataset(input);
    List<String> keys = input.keys();
    List<Sample> samples =
        selectSamples(dataset, null, sampleWindows(dataset, windows)).stream()
            .filter(sample -> keys == null || Collections.binarySearch(keys, sample.key()) >= 0)
            .filter(sample -> reads.isReleased(input) || isInLastBar(sample))
            .toList();
    return new LateRecords(schedule, samples);
  }

  private boolean isInLastBar(Sample sample) {
    long window = WindowResolver.findWindowOf(schedule, sample.eventTime());
    return schedule.findBar(sample.eventTime()) == schedule.getLastBarOfWindow(window);
  }

  private LateBars findLateBars(Input input, WindowRange windows) {
    WindowRange bars = findBars(windows);
    return reads.isReleased(input) && bars.getWindowCount() <= WindowResolver.MAX_WINDOW_COUNT
        ? inputTimes.findLateBars(
            flow.getDataset(input), input.keys(), schedule.withWindowPerBar(), bars)
        : inputTimes.findLateBars(flow.getDataset(input), input.keys(), schedule, windows);
  }

  private static String describeLateBars(Input input, LateBars bars) {
    long unlistedCount = bars.getLateBarCount() - bars.getFirstBarEnds().size();
    return "All records of '%s' were known too late for the %s at %s%s; 'delay %s' covers them"
        .formatted(
            input.name(),
            bars.getLateBarCount() == 1 ? "bar that ends" : "bars that end",
            bars.getFirstBarEnds().stream().map(Times::format).collect(Collectors.joining(", ")),
            unlistedCount > 0 ? " and %d more".formatted(unlistedCount) : "",
            formatDelay(bars.getRequiredDelay()));
  }

  /** Returns the sampled first versions of the records of {@code keys}, or of all if null. */
  private List<Sample> selectSamples(
      DatasetInfo dataset, @Nullable List<String> keys, DatasetTimes times) {
    List<Sample> samples = dataset.isLive() ? omitFeedStart(times.samples()) : times.samples();
    List<Sample> selected =
        keys == null
            ? samples
            : samples.stream()
                .filter(sample -> Collections.binarySearch(keys, sample.key()) >= 0)
                .toList();
    return (selected.isEmpty() ? samples : selected)
        .stream()
            .filter(sample -> {
              long bar = schedule.findBar(sample.eventTime());
              return bar >= schedule.getFirstBar()
                  && bar <= schedule.getLastBar()
                  && !isLaterDelivery(sample, times);
            })
            .toList();
  }

  /**
   * Tells whether the row is over a bar late although its event time was delivered sooner. Such a
   * row is most likely a revision of a record in another segment.
   */
  private boolean isLaterDelivery(Sample sample, DatasetTimes times) {
    Long firstKnownTime =
        times.firstKnownTimes() == null ? null : times.firstKnownTimes().get(sample.eventTime());
    return firstKnownTime != null
        && measureLateness(sample.eventTime(), sample.knownTime()) >= schedule.getBarDuration()
        && measureLateness(sample.eventTime(), firstKnownTime) < schedule.getBarDuration();
  }

  private long measureLateness(long eventTime, long knownTime) {
    return knownTime - schedule.getBarEnd(schedule.findBar(eventTime));
  }

  private boolean isMostlyNearMisses(List<Sample> samples) {
    return 2 * samples.stream().filter(this::isNearMiss).count() > samples.size();
  }

  private boolean isNearMiss(Sample sample) {
    long latenessNanos = measureLateness(sample.eventTime(), sample.knownTime());
    return latenessNanos > 0 && latenessNanos < schedule.getBarDuration();
  }

  /** Omits the records whose lateness a producer's or the cluster's warm-up can explain. */
  static List<Sample> omitFeedStart(List<Sample> samples) {
    long firstKnownTime = samples.stream().mapToLong(Sample::knownTime).min().orElse(0);
    return samples.stream()
        .filter(sample -> !isFeedStart(firstKnownTime, sample.eventTime(), sample.knownTime()))
        .toList();
  }

  /** {@code firstKnownTime} is the least known time of the record's feed. */
  static boolean isFeedStart(long firstKnownTime, long eventTime, long knownTime) {
    return (double) knownTime - Math.min(firstKnownTime, eventTime) < FEED_START_DURATION;
  }

  private static boolean hasDelayStatement(FlowSource source) {
    return SourceExpander.parseWithIncludes(
            source.fileName(),
            source.text(),
            path -> Optional.ofNullable(source.includes().get(path)))
        .stream()
        .anyMatch(statement ->
            statement instanceof Statement.Timing timing
                && timing.keyword().text().equals("delay"));
  }

  /** Rounds up by at most 5%. */
  static String formatDelay(long nanos) {
    return Times.formatDuration(nanos, nanos / 20);
  }
}
