package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.sort.ScratchSpace;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.SourceFile;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportSorterTest {
  /** With about 30 bytes a row, the runs exceed the scratch space's heap limit. */
  private static final int ROW_COUNT = 400_000;

  @Test
  void failsWithARetryableErrorIfOneBitOfASpillFileChanges(@TempDir Path directory)
      throws IOException {
    var tasks = new TaskGroup(new Semaphore(1));
    var sources =
        new ImportSources(
            List.of(generateFile()),
            ImportRules.of(ImportRequest.of("d"), null, TimeContext.createLocal()),
            Schema.of(),
            Set.of(),
            () -> false,
            tasks);
    try (var sorter = new ImportSorter(sources, new ScratchSpace(directory), tasks)) {
      sorter.readRows();
      assertThat(countWrittenRows(sources, sorter)).isEqualTo(ROW_COUNT);

      flipBit(directory.toFile().listFiles()[0], 100_000);

      assertThatThrownBy(() -> countWrittenRows(sources, sorter))
          .hasMessageContaining("disk has damaged")
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_UNAVAILABLE);
    }
    assertThat(directory).isEmptyDirectory();
  }

  private static long countWrittenRows(ImportSources sources, ImportSorter sorter) {
    var repeats =
        new RepeatResolver(
            RepeatPolicy.REVISE_BY_RECORD_ID,
            ImportRequest.of("d"),
            sources,
            new StoredRecords(
                Schema.of(),
                ImportFrontiers.NONE,
                0,
                _ -> List.of(),
                null,
                LegacyRows.NONE,
                null,
                null),
            false);
    var rowCount = new AtomicLong();
    sorter.writeSegments(
        repeats, ROW_COUNT, segment -> rowCount.addAndGet(segment.statistics().rowCount()));
    return rowCount.get();
  }

  private static SourceFile generateFile() {
    String text =
        new SplittableRandom(1)
            .longs(ROW_COUNT)
            .mapToObj(value -> "A,2024-01-02T00:00Z,2024-01-02T00:00Z" + ("," + value).repeat(4))
            .collect(
                Collectors.joining("\n", "symbol,event_time,known_time,record_id,a,b,c\n", ""));
    return SourceFile.of("t.csv", text.getBytes(UTF_8));
  }

  private static void flipBit(File path, long offset) throws IOException {
    try (var file = new RandomAccessFile(path, "rw")) {
      file.seek(offset);
      int original = file.read();
      file.seek(offset);
      file.write(original ^ 1);
    }
  }
}
