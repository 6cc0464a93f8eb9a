package io.fenceline.core.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.query.DatasetReader;
import io.fenceline.core.segment.query.RecordQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ScratchMemoryTest {
  @Test
  void reportsAnUnwritableDirectoryAsRetryable(@TempDir Path directory) throws IOException {
    Path file = Files.createFile(directory.resolve("file"));

    assertThatThrownBy(() -> new ScratchMemory(file).allocate(8))
        .extracting("errorCode")
        .isEqualTo(ErrorCode.DISK_FULL);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void closingAReaderUnmapsItsSpilledSegments(@TempDir Path directory) throws IOException {
    var schema = Schema.of(new Schema.Column("price", ColumnType.FLOAT64));
    var builder = new RecordBatchBuilder(schema);
    for (int row = 0; row < 200_000; row++) {
      builder.addRow("A", row, 0, 0, false).setDouble(0, Math.sin(row));
    }
    EncodedSegment encoded = SegmentWriter.write(builder.build());
    Path mappings = Path.of("/proc/self/maps");

    try (var reader =
        new DatasetReader(
            schema,
            Collections.nCopies(40, new SegmentRef(null, encoded.statistics())),
            _ -> Segment.open(encoded.bytes(), encoded.statistics()),
            new ScratchMemory(directory))) {
      reader.readView(new RecordQuery(null, -1, 10, 0), _ -> {});
      assertThat(Files.readString(mappings)).contains(directory.toString());
    }

    assertThat(Files.readString(mappings)).doesNotContain(directory.toString());
  }
}
