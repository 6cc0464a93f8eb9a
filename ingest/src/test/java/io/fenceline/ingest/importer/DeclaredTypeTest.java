package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Arrays.asList;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.TestRows;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.kafka.TopicFixture;
import io.fenceline.ingest.table.SourceFile;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * One table of inputs gives the same stored values through every format and path. Each case is a
 * column of {@code declared.parquet} and {@code declared.arrow}, which write_fixtures.py writes.
 */
class DeclaredTypeTest {
  private static final Path FIXTURES = Path.of("src/test/resources/formats");
  private static final String DECIMAL =
      "{'type':'bytes','logicalType':'decimal','precision':18,'scale':4}";
  private static final String MARKERS = "'null_values':['-999','-99.99'],";

  /**
   * An input and its stored values.
   *
   * @param columnType that of the dataset's column, or null for a new column
   * @param isSameAsText false if text needs {@code --type}, because it does not declare this type
   */
  record Case(
      String name,
      String avroType,
      List<?> values,
      ColumnType columnType,
      String options,
      List<?> expected,
      boolean isSameAsText) {}

  static Stream<Case> listCases() {
    List<?> cusips = List.of("594918104", "92826E102", "38259P508");
    List<?> amounts = List.of("1.5", "2.25", "3.5");
    List<?> longs = List.of(1L, 2L, 9_007_199_254_740_993L);
    List<?> flags = asList(true, null, false);
    return Stream.of(
        new Case("cusip", "'string'", cusips, null, "", cusips, false),
        new Case("amount", "'string'", amounts, null, "", amounts, false),
        new Case(
            "amount", "'string'", amounts, ColumnType.FLOAT64, "", List.of(1.5, 2.25, 3.5), true),
        new Case("id", "'long'", longs, null, "", longs, false),
        new Case("id", "'long'", longs, ColumnType.INT64, "", longs, true),
        new Case(
            "size",
            "'int'",
            List.of(1, -999, 3),
            ColumnType.FLOAT64,
            MARKERS,
            asList(1.0, null, 3.0),
            true),
        new Case("size", "'int'", List.of(1, -999, 3), null, MARKERS, asList(1L, null, 3L), false),
        new Case(
            "volume",
            "'double'",
            List.of(9_999_999.0, 12_345_678.0, 2.5e7),
            ColumnType.INT64,
            "",
            List.of(9_999_999L, 12_345_678L, 25_000_000L),
            true),
        new Case(
            "price",
            "'double'",
            List.of(1.5, -999.0, Double.NaN),
            null,
            MARKERS,
            asList(1.5, null, null),
            false),
        new Case(
            "close",
            "'double'",
            List.of(-99.99, (double) -99.99f, 1.5),
            null,
            MARKERS,
            asList(null, (double) -99.99f, 1.5),
            true),
        new Case(
            "ratio",
            "'float'",
            List.of(0.5f, -99.99f, -999f),
            null,
            MARKERS,
            asList(0.5, null, null),
            false),
        new Case(
            "decimal",
            DECIMAL,
            Stream.of("100.8000", "-999.0000", "0.0001").map(BigDecimal::new).toList(),
            null,
            MARKERS,
            asList(100.8, null, 0.0001),
            false),
        new Case("flag", "['null','boolean']", flags, null, "", flags, true));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void storesTheSameValuesThroughEveryFormatAndPath(Case input) throws IOException {
    String name = input.name();
    String options = input.options() + "'columns':['%s']".formatted(name);
    Schema schema =
        input.columnType() == null
            ? Schema.of()
            : Schema.of(new Schema.Column(name, input.columnType()));
    List<SourceFile> files = new ArrayList<>();
    Stream.of("declared.parquet", "declared.arrow")
        .forEach(fileName -> files.add(SourceFile.of(fileName, FIXTURES.resolve(fileName))));
    Map<String, List<RecordBatch>> batchesByPath = new LinkedHashMap<>();
    String field = "{'name':'%s','type':%s}".formatted(name, input.avroType());
    batchesByPath.put(
        "Kafka, Avro",
        new TopicFixture(options, schema).sendAvro(field, input.values()).getBatches());
    if (input.isSameAsText()) {
      List<String> objects =
          formatRows(input, "{\"symbol\":\"A\",\"event_time\":\"%s\",\"" + name + "\":%s}");
      String csv =
          "symbol,event_time," + name + "\n" + String.join("\n", formatRows(input, "A,%s,%s"));
      files.add(SourceFile.of("t.jsonl", String.join("\n", objects).getBytes(UTF_8)));
      files.add(SourceFile.of("t.csv", csv.getBytes(UTF_8)));
      batchesByPath.put(
          "Kafka, JSON", new TopicFixture(options, schema).sendJson(objects).getBatches());
    }
    for (SourceFile file : files) {
      var readOptions = ReadOptions.fromJson("{" + options.replace('\'', '"') + "}");
      batchesByPath.put(
          "feed, " + file.name(), List.of(new FeedDecoder(schema, readOptions).decodeBatch(file)));
      assertThat(importValues(input, options, file))
          .as("import, %s", file.name())
          .isEqualTo(
              input.expected().stream()
                  .map(value -> value instanceof String ? "'" + value + "'" : String.valueOf(value))
                  .toList());
    }

    batchesByPath.forEach((path, batches) ->
        assertThat(TestRows.listValues(batches, name)).as(path).isEqualTo(input.expected()));
  }

  private static List<String> importValues(Case input, String options, SourceFile file) {
    var fixture = new ImportFixture("").withKnownDelay("0s");
    if (input.columnType() != null) {
      fixture
          .withOptions("'types':{'%s':'%s'}".formatted(input.name(), input.columnType()))
          .importText("symbol,event_time,%s\nA,2023-01-02T10:00:00Z,1\n".formatted(input.name()));
    }
    return fixture.withOptions(options).importFiles(List.of(file)).stream()
        .map(row -> row.substring(row.lastIndexOf('|') + 1))
        .toList();
  }

  private static List<String> formatRows(Case input, String format) {
    List<String> rows = new ArrayList<>();
    for (Object value : input.values()) {
      Object text =
          value instanceof Double number ? BigDecimal.valueOf(number).toPlainString() : value;
      rows.add(format.formatted(Instant.ofEpochSecond(1_700_000_000L + rows.size()), text));
    }
    return rows;
  }
}
