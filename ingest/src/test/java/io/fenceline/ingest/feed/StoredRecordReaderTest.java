package io.fenceline.ingest.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredRecordReaderTest {
  private final RecordBatch rows =
      new RecordBatchBuilder(Schema.of()).addRow("A", 5, 0, 5, false).build();
  private final EncodedSegment encoded = SegmentWriter.write(rows);
  private final RecordIndex segment =
      RecordIndex.of(Segment.open(encoded.bytes(), encoded.statistics()), 0);

  @Test
  void readsTheReplacementOfARetiredSegment() {
    SegmentRef retired = createReference(0);
    Iterator<List<SegmentRef>> manifests =
        List.of(List.of(retired), List.of(createReference(1))).iterator();
    var reader =
        new StoredRecordReader(reference -> {
          if (reference.equals(retired)) {
            throw new FencelineException(ErrorCode.BLOB_NOT_FOUND, "Blob is retired");
          }
          return segment;
        });

    assertThat(findError(reader, manifests::next)).isEqualTo("compared");
  }

  @Test
  void loadsSmallSegmentsConcurrently() {
    var loadStarts = List.of(new CompletableFuture<Boolean>(), new CompletableFuture<Boolean>());
    var reader =
        new StoredRecordReader(reference -> {
          // Neither load returns until both have started.
          loadStarts.get(reference.equals(createReference(0)) ? 0 : 1).complete(true);
          loadStarts.forEach(start -> assertThat(start).succeedsWithin(Duration.ofMinutes(1)));
          return segment;
        });

    assertThat(findError(reader, () -> List.of(createReference(0), createReference(1))))
        .isEqualTo("compared");
  }

  @Test
  void namesTheCauseWhileASegmentIsUnavailable() {
    var load = new CompletableFuture<RecordIndex>();
    var reader = new StoredRecordReader(_ -> load.join());
    Supplier<List<SegmentRef>> manifest = () -> List.of(createReference(0));

    assertThatThrownBy(() -> findError(reader, manifest))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNAVAILABLE)
        .hasMessageContainingAll("bucket", "all the dataset's columns");
    load.complete(segment);
    assertThat(findError(reader, manifest)).isEqualTo("compared");
  }

  @Test
  void waitsForASlowSegmentWithinItsOwnTimeout() {
    var slowLoad =
        CompletableFuture.supplyAsync(
            () -> segment, CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS));
    var reader =
        new StoredRecordReader(new StoredRecordReader(_ -> slowLoad.join()), Duration.ofMinutes(1));

    assertThat(findError(reader, () -> List.of(createReference(0)))).isEqualTo("compared");
  }

  private String findError(StoredRecordReader reader, Supplier<List<SegmentRef>> listSegments) {
    return reader.findError(listSegments, rows, IntStream.of(0), (_, _, _, _) -> "compared");
  }

  private SegmentRef createReference(int part) {
    var blobId = new BlobId(GroupId.CATALOG, "import", 1, part);
    return new SegmentRef(
        new BlobRef(blobId, ContentHash.ZERO, 0, List.of()), encoded.statistics());
  }
}
