package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.TableFormat;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.gateway.datasets.RecordTables;
import io.fenceline.testing.cluster.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An export in any format imports as the same rows, without flags. */
class ExportRoundTripIT {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 8);
  private static final List<String> STRINGS =
      List.of(
          "$1",
          "(2)",
          "4",
          "I",
          "7",
          "007",
          "1.5",
          "1e5",
          "26875E101",
          "1,2",
          "1,234.50",
          "-5",
          "+5",
          "5%",
          "12,50 €",
          "9223372036854775807",
          "true",
          "false",
          "",
          " ",
          " a ",
          "null",
          "NULL",
          "NA",
          "NaN",
          "N/A",
          "#N/A N/A",
          "-",
          "inf",
          "\\N",
          "09:30:00",
          "2024-01-02",
          "=1+1",
          "'=1",
          "''-",
          "'",
          "@a",
          "\t",
          "\"",
          "\"a\"",
          "a\"b,c",
          "a;b|c",
          "\n",
          "\r",
          "a\r\nb",
          "a\nA,B,C,D,E,F\n",
          "\0",
          "a\0b",
          "\uFEFF",
          "\uFFFD",
          "\u2028",
          "\u00A0",
          "\uD83D\uDE00",
          "{\"a\":1}",
          "[1]",
          "\\");
  private static final List<String> KEYS =
      List.of(
          "A",
          "NA",
          "null",
          "0700",
          "700",
          "700.0",
          "true",
          "#A",
          "=A",
          "'-A",
          "a,b",
          "a;b",
          "a\"b",
          "a b",
          "a\tb",
          "a\nb",
          "a\0b",
          "é",
          "{",
          "symbol",
          "2024-01-02");
  private static final List<String> NAMES =
      List.of(
          "p",
          "P",
          "Size",
          "size",
          "time",
          "TIME_M",
          "Adj Close",
          " padded ",
          "padded",
          "a,b",
          "a;b",
          "a\"b",
          "a\nb",
          "a.b",
          "a",
          "1",
          "=a",
          "'=a",
          "-",
          "é",
          "symbol_value",
          "null");
  private static final List<Double> FLOATS =
      List.of(
          0.0,
          -0.0,
          1.0,
          744.0,
          0.1,
          -1.5e-7,
          1e22,
          0x1p53,
          0x1p53 - 1,
          0x1p63,
          2147483647.0,
          93000.0,
          Double.MIN_VALUE,
          Double.MAX_VALUE,
          (double) Float.MAX_VALUE);
  private static final List<Long> INTEGERS =
      List.of(
          0L,
          -1L,
          930L,
          2147483647L,
          1L << 53,
          (1L << 53) + 1,
          -(1L << 53) - 1,
          1_000_000_000_000_000_000L,
          Long.MAX_VALUE,
          Long.MIN_VALUE);
  private static final List<String> TIMES =
      List.of(
          "1700-01-01",
          "1970-01-01",
          "1969-12-31T23:59:59.999999999Z",
          "2024-01-02",
          "2024-01-03",
          "2024-01-02T14:30:00.000000001Z");

  private static TestCluster cluster;
  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().coordinators(1).gateways(1).workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void importsUnusualValues(TableFormat format) throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      assertRoundTrip("seed_" + seed, format, createRows(new Random(seed)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void importsEachStringAsAWholeColumn(TableFormat format) throws IOException {
    var rows =
        new RecordBatchBuilder(
            new Schema(
                IntStream.range(0, STRINGS.size())
                    .mapToObj(index -> new Schema.Column("c" + index, ColumnType.STRING))
                    .toList()));
    rows.addRow("A", 0, 0, 0, false);
    IntStream.range(0, STRINGS.size()).forEach(index -> rows.setString(index, STRINGS.get(index)));

    assertRoundTrip("strings", format, rows.build());
  }

  @ParameterizedTest
  @EnumSource
  void importsALargeIntegerAfterManySmallOnes(TableFormat format) throws IOException {
    var rows = new RecordBatchBuilder(Schema.of(new Schema.Column("id", ColumnType.INT64)));
    for (int row = 0; row <= 10_000; row++) {
      rows.addRow("A", 0, row, 0, false).setLong(0, row < 10_000 ? row : (1L << 53) + 1);
    }

    assertRoundTrip("integers", format, rows.build());
  }

  /** JSON Lines show each value, and whether it is a string, a number, a boolean or null. */
  private void assertRoundTrip(String name, TableFormat format, RecordBatch rows)
      throws IOException {
    String dataset = name + "_" + format.name().toLowerCase(Locale.ROOT);
    Path file = Files.write(directory.resolve(dataset), exportRows(format, rows));

    cluster.getClient().importFiles(ImportRequest.of(dataset), List.of(file));
    cluster.getClient().sealSnapshot(List.of(dataset), null);

    String copy = cluster.runCli("dataset", "export", dataset, "--format=jsonl").requireOutput();
    assertThat(copy.strip())
        .as(dataset)
        .isEqualTo(new String(exportRows(TableFormat.JSONL, rows), UTF_8).strip());
  }

  private static byte[] exportRows(TableFormat format, RecordBatch rows) throws IOException {
    var output = new ByteArrayOutputStream();
    RecordTables.writeTable(output, format, rows.schema(), consumer -> consumer.accept(rows));
    return output.toByteArray();
  }

  /** Each column has one to three distinct values, so that no other value reveals its type. */
  private static RecordBatch createRows(Random random) {
    List<Schema.Column> columns =
        selectValues(NAMES, NAMES.size(), random).stream()
            .map(name -> new Schema.Column(name, selectValue(List.of(ColumnType.values()), random)))
            .toList();
    List<List<?>> valuesByColumn =
        columns.stream()
            .<List<?>>map(
                column -> selectValues(listValues(column.type()), 1 + random.nextInt(3), random))
            .toList();
    List<Long> times = selectValues(TIMES, 2, random).stream().map(Times::parse).toList();
    var rows = new RecordBatchBuilder(new Schema(columns));
    for (String key : selectValues(KEYS, 1 + random.nextInt(KEYS.size()), random)) {
      rows.addRow(
          key,
          selectValue(times, random),
          selectValue(INTEGERS.subList(0, 8), random),
          selectValue(times, random),
          random.nextInt(8) == 0);
      for (int index = 0; index < columns.size(); index++) {
        switch (random.nextInt(4) == 0 ? null : selectValue(valuesByColumn.get(index), random)) {
          case Double value -> rows.setDouble(index, value);
          case Long value -> rows.setLong(index, value);
          case Boolean value -> rows.setBoolean(index, value);
          case String value -> rows.setString(index, value);
          case null, default -> {}
        }
      }
    }
    return rows.build();
  }

  private static List<?> listValues(ColumnType type) {
    return switch (type) {
      case FLOAT64 -> FLOATS;
      case INT64 -> INTEGERS;
      case BOOLEAN -> List.of(true, false);
      case STRING -> STRINGS;
    };
  }

  private static <T> List<T> selectValues(List<T> values, int maxCount, Random random) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(maxCount, shuffled.size()));
  }

  private static <T> T selectValue(List<T> values, Random random) {
    return values.get(random.nextInt(values.size()));
  }
}
