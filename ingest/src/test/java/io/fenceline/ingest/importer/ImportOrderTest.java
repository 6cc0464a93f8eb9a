package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.TimeColumns;
import io.fenceline.core.segment.query.RecordQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imports random partial revisions and deletions in random order, between seals, backfills, reverts
 * and compactions, and compares every view with a model. All times are in seconds.
 */
class ImportOrderTest {
  private static final int SEED_COUNT = Integer.getInteger("fenceline.seedCount", 30);
  private static final int STEP_COUNT = 10;
  private static final int MAX_TIME = 24;
  private static final List<String> COLUMNS = List.of("a", "b", "c");

  /** A line of a file, or with its times and all its values, a stored version. */
  private record Version(
      String key, long knownTime, long visibleTime, boolean isDeleted, Map<String, Object> values) {
    Version withVisibleTime(long time) {
      return new Version(key, knownTime, time, isDeleted, values);
    }

    String formatLine(boolean hasRecordId) {
      String fields =
          values.entrySet().stream()
              .map(entry -> ", '%s': %s".formatted(entry.getKey(), entry.getValue()))
              .collect(Collectors.joining());
      return "{'symbol': '%s', 'event_time': 1, 'known_time': %d, 'deleted': %s%s%s}\n"
          .formatted(key, knownTime, isDeleted, hasRecordId ? ", 'record_id': 0" : "", fields)
          .replace('\'', '"');
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyViewEqualsTheModel(boolean hasRecordIds) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new History(new Random(seed), hasRecordIds).runSteps();
      } catch (AssertionError e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  private static final class History {
    private final Random random;
    private final boolean hasRecordIds;
    private final List<Version> lines = new ArrayList<>();
    private final ImportFixture dataset = createFixture();

    /** Gets the same files, but its frontier is its sealed frontier. */
    private final ImportFixture closedDataset = createFixture();

    private final List<Runnable> reverts = new ArrayList<>();

    /** The imported lines, each with the time of its first arrival. */
    private final List<Version> arrivals = new ArrayList<>();

    private long frontier;
    private long sealedFrontier;
    private boolean hasBackfill;

    History(Random random, boolean hasRecordIds) {
      this.random = random;
      this.hasRecordIds = hasRecordIds;
      boolean isPartial = random.nextInt(3) > 0;
      for (int knownTime = 1; knownTime <= 16; knownTime++) {
        Map<String, Object> values = new TreeMap<>();
        boolean isDeleted = random.nextInt(6) == 0;
        for (String name : COLUMNS) {
          if (!isPartial || random.nextBoolean()) {
            values.put(name, (double) random.nextInt(3));
          }
        }
        lines.add(new Version(random.nextInt(4) == 0 ? "B" : "A", knownTime, 0, isDeleted, values));
      }
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        Map<Long, Object> fixedViews = readViews(each -> each, frontier);
        Map<Long, Object> sealedViews = readViews(each -> each.toStatedView(false), sealedFrontier);
        int choice = random.nextInt(12);
        boolean startsGeneration = choice == 0 || (choice == 1 && !reverts.isEmpty());
        switch (choice) {
          case 0 -> importLines(true);
          case 1 ->
              reverts.stream()
                  .skip(random.nextInt(reverts.size() + 1) / 2)
                  .limit(1)
                  .forEach(Runnable::run);
          case 2, 3 -> sealDataset();
          case 4 -> dataset.mergeSegments();
          default -> importLines(false);
        }
        if (!startsGeneration) {
          assertThat(readViews(each -> each, frontier)).containsAllEntriesOf(fixedViews);
          assertThat(readViews(each -> each.toStatedView(false), sealedFrontier))
              .containsAllEntriesOf(sealedViews);
        }
        checkViews();
        // The same frontier stands for a dataset that was closed.
        frontier += random.nextInt(3);
      }
      String export =
          readVersions(dataset).stream()
              .map(version -> {
                Map<String, Object> values = new HashMap<>(version.values());
                COLUMNS.forEach(name -> values.putIfAbsent(name, null));
                return new Version(
                        version.key(), version.knownTime(), 0, version.isDeleted(), values)
                    .formatLine(true);
              })
              .collect(Collectors.joining());
      if (!export.isEmpty()) {
        assertThat(dataset.withStamp(frontier + 1).importText(export)).isEmpty();
      }
    }

    private void sealDataset() {
      sealedFrontier += random.nextInt(4);
      frontier = Math.max(frontier, sealedFrontier);
      List<Runnable> states = List.of(dataset.saveState(), closedDataset.saveState());
      List<Version> savedArrivals = List.copyOf(arrivals);
      long[] frontiers = {frontier, sealedFrontier};
      boolean hadBackfill = hasBackfill;
      reverts.add(() -> {
        states.forEach(Runnable::run);
        arrivals.clear();
        arrivals.addAll(savedArrivals);
        frontier = frontiers[0];
        sealedFrontier = frontiers[1];
        hasBackfill = hadBackfill;
      });
    }

    private void importLines(boolean isBackfill) {
      Collections.shuffle(lines, random);
      List<Version> file = List.copyOf(lines.subList(0, 1 + random.nextInt(4)));
      String text =
          file.stream().map(line -> line.formatLine(hasRecordIds)).collect(Collectors.joining());
      Set<Long> storedTimes = arrivals.stream().map(Version::knownTime).collect(Collectors.toSet());
      List<Version> newLines =
          file.stream().filter(line -> !storedTimes.contains(line.knownTime())).toList();
      long stamp = isBackfill ? 0 : frontier + 1;
      dataset.withStamp(stamp).withFrontier(sealedFrontier * Times.SECOND);
      if (isBackfill) {
        dataset.withBackfill();
        hasBackfill = true;
      } else if (newLines.stream().anyMatch(line -> line.knownTime() <= sealedFrontier)) {
        assertThatThrownBy(() -> dataset.importText(text))
            .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BEHIND_FRONTIER);
        return;
      }
      List<Version> before = readVersions(dataset);
      dataset.importText(text);
      closedDataset.importText(text);
      newLines.forEach(
          line -> arrivals.add(line.withVisibleTime(Math.max(line.knownTime(), stamp))));

      List<Version> after = readVersions(dataset);
      assertThat(after.subList(0, before.size())).isEqualTo(before);
      for (Version version : after.subList(before.size(), after.size())) {
        long minTime = Math.max(version.knownTime(), stamp);
        // A backfilled correction can become visible with the late version that it corrects.
        long maxTime =
            before.stream()
                .filter(each ->
                    isBackfill
                        && each.key().equals(version.key())
                        && each.knownTime() <= version.knownTime())
                .mapToLong(Version::visibleTime)
                .reduce(minTime, Math::max);
        assertThat(version.visibleTime()).isBetween(minTime, maxTime);
      }
    }

    private void checkViews() {
      List<Version> versions = readVersions(dataset);
      assertThat(versions.stream().map(each -> each.withVisibleTime(each.knownTime())).toList())
          .isEqualTo(readVersions(closedDataset));
      for (long time = 0; time <= MAX_TIME; time++) {
        Map<String, Object> view = readView(each -> each, time);
        assertThat(view).as("as of %d", time).isEqualTo(selectNewestVersions(versions, time));
        assertThat(readView(SegmentStatistics::toCompleteView, time)).isEqualTo(view);
        if (!hasBackfill || time == MAX_TIME) {
          assertThat(view).as("as of %d", time).isEqualTo(applyLines(Version::visibleTime, time));
        }
        assertThat(readView(each -> each.toStatedView(false), time))
            .as("stated at %d", time)
            .isEqualTo(applyLines(Version::knownTime, time));
      }
    }

    /** Of the visible versions, the one with the greatest known time and ordinal wins. */
    private static Map<String, Object> selectNewestVersions(List<Version> versions, long time) {
      Map<String, Object> view = new HashMap<>();
      versions.stream()
          .filter(version -> version.visibleTime() <= time)
          .sorted(Comparator.comparingLong(Version::knownTime))
          .forEach(version ->
              view.compute(version.key(), (_, _) -> version.isDeleted() ? null : version.values()));
      return view;
    }

    /** Applies the lines that have arrived by {@code time}, in the order of their known times. */
    private Map<String, Map<String, Object>> applyLines(
        ToLongFunction<Version> arrival, long time) {
      Map<String, Map<String, Object>> view = new HashMap<>();
      arrivals.stream()
          .filter(line -> arrival.applyAsLong(line) <= time)
          .sorted(Comparator.comparingLong(Version::knownTime))
          .forEach(line -> {
            if (line.isDeleted()) {
              view.remove(line.key());
            } else {
              view.computeIfAbsent(line.key(), _ -> new HashMap<>()).putAll(line.values());
            }
          });
      return view;
    }

    private Map<Long, Object> readViews(UnaryOperator<SegmentStatistics> selector, long endTime) {
      Map<Long, Object> views = new HashMap<>();
      for (long time = 0; time <= endTime; time++) {
        views.put(time, readView(selector, time));
      }
      return views;
    }

    private Map<String, Object> readView(UnaryOperator<SegmentStatistics> selector, long time) {
      var query = new RecordQuery(null, Long.MIN_VALUE, Long.MAX_VALUE, time * Times.SECOND);
      return decodeVersions(
              dataset.readRows(selector, (reader, output) -> reader.readView(query, output)))
          .stream()
          .collect(Collectors.toMap(Version::key, Version::values));
    }
  }

  private static ImportFixture createFixture() {
    return new ImportFixture("'time_unit': 's'")
        .withRepeats(Repeats.REVISIONS)
        .withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));
  }

  /** Returns all versions in append order. */
  private static List<Version> readVersions(ImportFixture fixture) {
    return decodeVersions(
        fixture.readRows(
            SegmentStatistics::toCompleteView,
            (reader, output) -> reader.readInAppendOrder(Long.MAX_VALUE, output)));
  }

  private static List<Version> decodeVersions(List<RecordBatch> batches) {
    return batches.stream()
        .flatMap(
            rows -> IntStream.range(0, rows.rowCount()).mapToObj(row -> decodeVersion(rows, row)))
        .toList();
  }

  private static Version decodeVersion(RecordBatch rows, int row) {
    Map<String, Object> values = new HashMap<>();
    for (String name : COLUMNS) {
      int index = rows.schema().indexOf(name);
      values.compute(name, (_, _) -> index < 0 ? null : rows.columns().get(index).getValue(row));
    }
    return new Version(
        rows.getKey(row),
        TimeColumns.getStatedTimes(rows)[row] / Times.SECOND,
        rows.knownTimes()[row] / Times.SECOND,
        rows.deleted()[row],
        values);
  }
}
