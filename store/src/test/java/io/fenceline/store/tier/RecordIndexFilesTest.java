package io.fenceline.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.SegmentWriter;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordIndexFilesTest {
  private static final byte[] SEGMENT =
      SegmentWriter.write(new RecordBatchBuilder(Schema.of()).addRow("A", 5, 0, 5, false).build())
          .bytes();

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evictsTheOldestOfTheLargestSourceAlsoAfterARestart(boolean limitsBytes) {
    byte[] index = RecordIndex.encode(SEGMENT).orElseThrow();
    long maxByteCount = (limitsBytes ? 4L : 100L) * index.length;
    int maxFileCount = limitsBytes ? 100 : 4;
    var imported = new BlobId(GroupId.CATALOG, "import/a", 1, 0);
    var files = new RecordIndexFiles(directory, () -> maxByteCount, maxFileCount);
    files.addIndex(imported, () -> Optional.of(SEGMENT));

    for (int token = 2; token < 20; token++) {
      if (token == 18) {
        files = new RecordIndexFiles(directory, () -> maxByteCount, maxFileCount);
      }
      files.addIndex(createFeedBlobId(token), () -> Optional.of(SEGMENT));
    }

    RecordIndexFiles restarted = files;
    assertThat(restarted.findIndex(imported)).contains(index);
    assertThat(
            IntStream.range(2, 20)
                .filter(token -> restarted.findIndex(createFeedBlobId(token)).isPresent()))
        .containsExactly(17, 18, 19);
  }

  private static BlobId createFeedBlobId(int token) {
    return new BlobId(GroupId.CATALOG, "compaction/ticks#" + token, token, 0);
  }
}
