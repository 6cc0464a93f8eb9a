package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.TableFormat;
import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TextTableWriterTest {
  private static final List<TableColumn> COLUMNS =
      List.of(
          new TableColumn("key", TableColumn.Kind.STRING),
          new TableColumn("time", TableColumn.Kind.TIMESTAMP),
          new TableColumn("price", TableColumn.Kind.FLOAT64),
          new TableColumn("note", TableColumn.Kind.STRING));

  private static String formatTable(TableFormat format) throws IOException {
    long[] codes = {0, 1, 2};
    long[] prices = {Double.doubleToLongBits(0.1 + 0.2), 0, Double.doubleToLongBits(-1e-300)};
    var batch =
        new TableBatch(
            3,
            List.of(
                new ValueColumn(
                    ColumnType.STRING, codes, null, new String[] {"0700\u3000", "a,\"b\"", "=1+1"}),
                new ValueColumn(ColumnType.INT64, new long[] {0, 0, 1}, null),
                new ValueColumn(ColumnType.FLOAT64, prices, new boolean[] {false, true, false}),
                new ValueColumn(
                    ColumnType.STRING,
                    codes,
                    new boolean[] {false, false, true},
                    new String[] {"", "é\n", ""})));
    var output = new ByteArrayOutputStream();
    try (TableWriter writer = TableWriter.create(format, COLUMNS, output)) {
      writer.writeBatch(batch);
      writer.finishTable();
    }
    return output.toString(UTF_8);
  }

  @Test
  void writesCsvThatTellsNullFromAnEmptyString() throws IOException {
    assertThat(formatTable(TableFormat.CSV).lines())
        .containsExactly(
            "key,time,price,note",
            "\"0700\u3000\",1970-01-01T00:00:00Z,0.30000000000000004,\"\"",
            "\"a,\"\"b\"\"\",1970-01-01T00:00:00Z,,\"é",
            "\"",
            "=1+1,1970-01-01T00:00:00.000000001Z,-1.0E-300,");
  }

  @Test
  void guardsFormulasButNotNegativeNumbersForSpreadsheets() throws IOException {
    assertThat(formatTable(TableFormat.SPREADSHEET))
        .startsWith("\uFEFFkey,")
        .contains("\n'=1+1,", ",-1.0E-300,");
  }

  @Test
  void writesOneJsonObjectPerRow() throws IOException {
    List<JsonNode> rows =
        formatTable(TableFormat.JSONL).lines().map(Codec.getJsonMapper()::readTree).toList();

    assertThat(rows).hasSize(3);
    assertThat(rows.get(0).get("price").asDouble()).isEqualTo(0.1 + 0.2);
    assertThat(rows.get(1).get("price").isNull()).isTrue();
    assertThat(rows.get(1).get("key").asString()).isEqualTo("a,\"b\"");
    assertThat(rows.get(1).get("note").asString()).isEqualTo("é\n");
  }

  @Test
  void keepsTheOrderAndTextOfTimestampsAcrossSlicesAndDictionaries() throws IOException {
    var random = new SplittableRandom(1);
    long[] units = {1, 1_000, Times.MILLISECOND, Times.SECOND, Times.DAY};
    var expected = new StringBuilder("key,time\n");
    var output = new ByteArrayOutputStream();
    try (TableWriter writer = TableWriter.create(TableFormat.CSV, COLUMNS.subList(0, 2), output)) {
      for (int rowCount : new int[] {1, 0, 300_000, 5}) {
        String[] keys = {"K" + rowCount};
        long[] times = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
          long unit = units[random.nextInt(units.length)];
          times[row] = (random.nextLong() >> random.nextInt(Long.SIZE)) / unit * unit;
          expected.append(keys[0]).append(',').append(Times.format(times[row])).append('\n');
        }
        writer.writeBatch(
            new TableBatch(
                rowCount,
                List.of(
                    new ValueColumn(ColumnType.STRING, new long[rowCount], null, keys),
                    new ValueColumn(ColumnType.INT64, times, null))));
      }
      writer.flushRows();
    }

    assertThat(Arrays.mismatch(output.toByteArray(), expected.toString().getBytes(UTF_8)))
        .isEqualTo(-1);
  }
}
