package io.fenceline.client.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowQueueTest {
  private static final Schema SCHEMA = Schema.of(new Schema.Column("size", ColumnType.INT64));

  private final RowQueue queue = new RowQueue();
  private final List<CompletableFuture<Long>> acknowledgements = new ArrayList<>();

  @Test
  void fillsEachBatchAcrossTheBoundariesOfTheCallersBatches() {
    addRows(SCHEMA, 0, 5);
    addRows(SCHEMA, 5, 10);

    assertThat(takeRecordIds(4)).containsExactly(0L, 1L, 2L, 3L);
    assertThat(queue.peekSlices(4))
        .extracting(RowQueue.Slice::endsBatch)
        .containsExactly(true, false);
    assertThat(takeRecordIds(4)).containsExactly(4L, 5L, 6L, 7L);
    assertThat(takeRecordIds(4)).containsExactly(8L, 9L);
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void skipsTheRowsInFlightButNoChangeOfSchema() {
    addRows(SCHEMA, 0, 5);
    addRows(SCHEMA, 5, 10);
    addRows(Schema.of(), 10, 12);

    assertThat(queue.peekSlices(3, 4))
        .map(slice -> List.of(slice.fromRow(), slice.toRow()))
        .containsExactly(List.of(3, 5), List.of(0, 2));
    assertThat(RowQueue.countRows(queue.peekSlices(7, 4))).isEqualTo(3);
    assertThat(queue.peekSlices(10, 4)).isEmpty();
  }

  @Test
  void endsABatchWhereTheSchemaChanges() {
    addRows(SCHEMA, 0, 1);
    addRows(Schema.of(), 1, 2);

    assertThat(takeRecordIds(4)).containsExactly(0L);
    assertThat(takeRecordIds(4)).containsExactly(1L);
  }

  @Test
  void staysWithinTheRowLimitOfAnAppend() {
    int maxRowCount = FeedApi.getMaxBatchRowCount(SCHEMA);
    addRows(SCHEMA, 0, maxRowCount + 1);

    assertThat(takeRecordIds(Long.MAX_VALUE)).hasSize(maxRowCount);
    assertThat(takeRecordIds(Long.MAX_VALUE)).containsExactly((long) maxRowCount);
  }

  @Test
  void failsTheAcknowledgementOfAPartlySentBatch() {
    addRows(SCHEMA, 0, 2);
    takeRecordIds(1);

    queue.failAcknowledgements(new FencelineException(ErrorCode.STALE_FENCE_TOKEN, "fenced"));

    assertThat(acknowledgements.getFirst()).isCompletedExceptionally();
  }

  private void addRows(Schema schema, int fromId, int toId) {
    var builder = new RecordBatchBuilder(schema);
    IntStream.range(fromId, toId).forEach(recordId -> builder.addRow("A", 0, recordId, 0, false));
    acknowledgements.add(queue.addBatch(builder.build()));
  }

  private List<Long> takeRecordIds(long rowLimit) {
    List<RowQueue.Slice> slices = queue.peekSlices(rowLimit);
    queue.removeSlices(slices);
    return slices.stream()
        .flatMap(slice ->
            Arrays.stream(slice.batch().recordIds(), slice.fromRow(), slice.toRow()).boxed())
        .toList();
  }

  @Test
  void isFullWhileWideRowsAreUnacknowledged() {
    var schema =
        new Schema(
            IntStream.range(0, 200)
                .mapToObj(index -> new Schema.Column("c" + index, ColumnType.FLOAT64))
                .toList());
    var builder = new RecordBatchBuilder(schema);
    IntStream.range(0, 1000).forEach(recordId -> builder.addRow("A", 0, recordId, 0, false));
    IntStream.range(0, 100).forEach(_ -> queue.addBatch(builder.build()));

    assertThat(queue.isFull()).isTrue();
    IntStream.range(0, 50).forEach(_ -> takeRecordIds(1000));
    assertThat(queue.isFull()).isFalse();
  }
}
