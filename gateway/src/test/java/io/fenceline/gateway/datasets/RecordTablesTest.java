package io.fenceline.gateway.datasets;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.TableFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecordTablesTest {
  @ParameterizedTest
  @EnumSource(names = {"ARROW", "PARQUET"})
  void sendsStoredNonFiniteNumbersAsNull(TableFormat format) throws IOException {
    Schema schema = Schema.of(new Schema.Column("price", ColumnType.FLOAT64));
    var rows = new RecordBatchBuilder(schema);
    for (double value : new double[] {Double.POSITIVE_INFINITY, Double.NaN, 1.5}) {
      rows.addRow("A", 0, 0, 0, false).setDouble(0, value);
    }
    var output = new ByteArrayOutputStream();

    RecordTables.writeTable(output, format, schema, consumer -> consumer.accept(rows.build()));

    try (var table =
        TableReader.open(
            SourceFile.of("export", output.toByteArray()), ReadOptions.orDefault(null))) {
      int index = table.getColumnNames().indexOf("price");
      var prices = table.readChunk(List.of(index)).decoder().apply(index);
      assertThat(IntStream.range(0, 3).mapToObj(prices::getText))
          .containsExactly(null, null, "1.5");
    }
  }
}
