package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.ImportApi.MissingColumns;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.SegmentRef;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports random partial revisions of one record in random order, and compares with a model. */
class ImportOrderTest {
  private static final int SEED_COUNT = 150;
  private static final int REVISION_COUNT = 6;

  private record Revision(int knownSeconds, Map<String, Double> values) {
    String formatLine() {
      var line = new StringBuilder("{\"symbol\": \"A\", \"event_time\": 1, \"known_time\": ");
      line.append(knownSeconds);
      values.forEach((name, value) -> line.append(", \"%s\": %s".formatted(name, value)));
      return line.append("}\n").toString();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsTheValuesOfAnImportInKnownTimeOrder(boolean isDeferred) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      checkImports(seed, isDeferred);
    }
  }

  private static void checkImports(int seed, boolean isDeferred) {
    var random = new Random(seed);
    List<Revision> revisions = generateRevisions(random);
    var fixture = new ImportFixture("'time_unit': 's'").withRepeats(Repeats.REVISIONS);
    fixture.withRequest(request -> request.withMissingColumns(MissingColumns.KEEP));

    List<Revision> accepted = new ArrayList<>();
    for (int importCount = 1; importCount <= REVISION_COUNT; importCount++) {
      Collections.shuffle(revisions, random);
      List<Revision> file = List.copyOf(revisions.subList(0, 1 + random.nextInt(3)));
      if (isDeferred) {
        fixture.withDeferral(100 + importCount + random.nextInt(3));
      }
      try {
        fixture.importText(String.join("", file.stream().map(Revision::formatLine).toList()));
        accepted.addAll(file);
      } catch (FencelineException e) {
        assertThat(isDeferred).as("seed %d: %s", seed, e).isTrue();
        assertThat(e).hasMessageContaining("newer version");
      }

      accepted.sort(Comparator.comparingInt(Revision::knownSeconds));
      Map<String, Double> expected = new HashMap<>();
      for (Revision revision : accepted) {
        expected.putAll(revision.values());
        if (!isDeferred) {
          assertThat(readValues(fixture, revision.knownSeconds() * Times.SECOND))
              .as("seed %d", seed)
              .isEqualTo(expected);
        }
      }
      assertThat(fixture.importText(exportRows(fixture))).as("seed %d", seed).isEmpty();
      assertThat(readValues(fixture, Long.MAX_VALUE)).as("seed %d", seed).isEqualTo(expected);
    }
  }

  private static List<Revision> generateRevisions(Random random) {
    List<Revision> revisions = new ArrayList<>();
    for (int knownSeconds = 1; knownSeconds <= REVISION_COUNT; knownSeconds++) {
      Map<String, Double> values = new HashMap<>();
      for (String name : List.of("a", "b", "c")) {
        if (random.nextBoolean()) {
          values.put(name, (double) random.nextInt(3));
        }
      }
      revisions.add(new Revision(knownSeconds, values));
    }
    return revisions;
  }

  private static String exportRows(ImportFixture fixture) {
    RecordBatch rows = readRows(fixture);
    var text = new StringBuilder("symbol,event_time,known_time,record_id");
    rows.schema().columns().forEach(column -> text.append(',').append(column.name()));
    for (int row = 0; row < rows.rowCount(); row++) {
      text.append("\nA,1970-01-01T00:00:01Z,%s,0".formatted(Times.format(rows.knownTimes()[row])));
      for (ValueColumn column : rows.columns()) {
        text.append(',').append(Objects.toString(column.getValue(row), ""));
      }
    }
    return text.toString();
  }

  private static RecordBatch readRows(ImportFixture fixture) {
    StoredRecords records = fixture.getStoredRecords();
    var builder = new RecordBatchBuilder(records.schema());
    for (SegmentRef segment : records.segments()) {
      builder.addBatch(records.loader().load(segment).readBatch());
    }
    return builder.build();
  }

  private static Map<String, Object> readValues(ImportFixture fixture, long asOfTime) {
    RecordBatch rows = readRows(fixture);
    int visibleRow =
        IntStream.range(0, rows.rowCount())
            .filter(row -> rows.knownTimes()[row] <= asOfTime)
            .boxed()
            .max(
                Comparator.<Integer>comparingLong(row -> rows.knownTimes()[row])
                    .thenComparingLong(row -> rows.ordinals()[row]))
            .orElseThrow();

    Map<String, Object> values = new HashMap<>();
    for (int index = 0; index < rows.columns().size(); index++) {
      if (!rows.columns().get(index).isNull(visibleRow)) {
        values.put(
            rows.schema().columns().get(index).name(),
            rows.columns().get(index).getValue(visibleRow));
      }
    }
    return values;
  }
}
