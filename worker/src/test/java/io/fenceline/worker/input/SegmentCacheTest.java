package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.ScratchMemory;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentCacheTest {
  private static final EncodedSegment ENCODED = encodeSegment();
  private static final SegmentRef SEGMENT =
      new SegmentRef(
          new BlobRef(
              new BlobId(GroupId.CATALOG, "prices", 1, 0),
              ContentHash.of(ENCODED.bytes()),
              ENCODED.bytes().length,
              List.of()),
          ENCODED.statistics());

  @TempDir Path directory;
  private final AtomicLong majorFaultCount = new AtomicLong();

  @Test
  void failsReadOfDamagedFileAndDownloadsSegmentAgain() {
    SegmentCache cache =
        createCache(content ->
            new MappedCopy(
                new ScratchMemory(directory).mapCopy(content).getMemory(),
                content,
                majorFaultCount::get));
    majorFaultCount.incrementAndGet();
    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());

    assertThatThrownBy(() -> cache.readVerified(loader -> damagePage(loader.load(SEGMENT))))
        .hasMessageContaining("disk has damaged");

    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());
    majorFaultCount.incrementAndGet();
    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());
    assertThat(cache.getDownloadCount()).isEqualTo(2);
  }

  @Test
  void servesSegmentFromHeapWhileDiskIsFull() {
    SegmentCache cache =
        createCache(_ -> {
          throw new UncheckedIOException(new IOException("No space left on device"));
        });

    assertThat(readContent(cache)).isEqualTo(ENCODED.bytes());
  }

  /** Acts like a disk that returns an evicted page with one bit flipped. */
  private Segment damagePage(Segment segment) {
    MemorySegment memory = segment.getMemory();
    long offset = memory.byteSize() / 2;
    memory.set(
        ValueLayout.JAVA_BYTE, offset, (byte) (memory.get(ValueLayout.JAVA_BYTE, offset) ^ 1));
    majorFaultCount.incrementAndGet();
    return segment;
  }

  private static byte[] readContent(SegmentCache cache) {
    return cache.readVerified(
        loader -> loader.load(SEGMENT).getMemory().toArray(ValueLayout.JAVA_BYTE));
  }

  private static SegmentCache createCache(Function<byte[], MappedCopy> fileMapper) {
    return new SegmentCache(_ -> ENCODED.bytes().clone(), fileMapper, 64 << 20, 1 << 20);
  }

  private static EncodedSegment encodeSegment() {
    var random = new SplittableRandom(1);
    var rows = new RecordBatchBuilder(Schema.of(new Schema.Column("price", ColumnType.FLOAT64)));
    for (int row = 0; row < SegmentCache.MIN_MAPPED_BYTE_COUNT / Integer.BYTES; row++) {
      rows.addRow("A", row, 0, row, false).setDouble(0, random.nextDouble());
    }
    return SegmentWriter.write(rows.build());
  }
}
