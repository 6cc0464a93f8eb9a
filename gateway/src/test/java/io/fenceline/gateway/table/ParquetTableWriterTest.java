package io.fenceline.gateway.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

class ParquetTableWriterTest {
  private static FileMetaData readFooter(byte[] file) throws IOException {
    int endOffset = file.length - Long.BYTES;
    int length = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(endOffset);
    return Util.readFileMetaData(new ByteArrayInputStream(file, endOffset - length, length));
  }

  @Test
  void endsEachRowGroupAtItsSizeBeforeEncoding() throws IOException {
    String[] dictionary = {"x".repeat(10_000)};
    var batch =
        new TableBatch(
            1_000, List.of(new ValueColumn(ColumnType.STRING, new long[1_000], null, dictionary)));
    var output = new ByteArrayOutputStream();

    try (var writer =
        new ParquetTableWriter(List.of(new TableColumn("note", TableColumn.Kind.STRING)), output)) {
      for (int index = 0; index < 9; index++) {
        writer.writeBatch(batch);
      }
      writer.finishTable();
    }

    assertThat(readFooter(output.toByteArray()).getRow_groups())
        .map(RowGroup::getNum_rows)
        .containsExactly(4_000L, 4_000L, 1_000L);
  }
}
