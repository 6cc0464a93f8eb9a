package io.fenceline.testing.bars;

import static io.fenceline.core.Times.SECOND;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.testing.bars.BarFollower.Cell;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SegmentAllocator;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages the mapped file in which an aggregator keeps two records of bar 1. */
class MappedViewTest {
  private final Arena arena = Arena.ofShared();
  private FileChannel channel;
  private MemorySegment memory;
  private AggregatorFixture fixture;

  @BeforeEach
  void createAggregator(@TempDir Path directory) throws IOException {
    channel = FileChannel.open(directory.resolve("view"), CREATE_NEW, READ, WRITE);
    memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, 8 << 20, arena);
    fixture = new AggregatorFixture(SegmentAllocator.slicingAllocator(memory));
    RecordBatchBuilder rows = AggregatorFixture.createTrade(1, 1, 5);
    fixture.appendRows(rows.addRow("A", 2, 0, SECOND, false).setLong(0, 7), 1);
  }

  @AfterEach
  void closeFile() throws IOException {
    arena.close();
    channel.close();
  }

  @Test
  void revisesABarFromAnUndamagedFile() {
    appendLateTrade(2);

    assertThat(fixture.readCells(2)).isEqualTo(Map.of(new Cell("A", 1), 13.0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 9})
  void computesNoStepAfterABitFlip(int wordIndex) {
    flipBit(wordIndex);

    assertDetectsDamage(() -> appendLateTrade(2));
    assertThatThrownBy(() -> fixture.readCells(2)).hasMessageContaining("step=2");
  }

  @Test
  void detectsALostWrite() {
    MemorySegment oldContent = MemorySegment.ofArray(memory.asSlice(0, 4096).toArray(JAVA_LONG));
    appendLateTrade(2);
    memory.copyFrom(oldContent);

    assertDetectsDamage(() -> appendLateTrade(3));
  }

  @Test
  void computesNoStepFromATruncatedFile() throws IOException {
    channel.truncate(0);

    assertThatThrownBy(() -> appendLateTrade(2))
        .isInstanceOfAny(InternalError.class, FencelineException.class);
    assertThatThrownBy(() -> fixture.readCells(2)).hasMessageContaining("step=2");
  }

  @Test
  void failsTheAggregatorAfterANewSubscriberFindsDamage() {
    flipBit(4);

    assertDetectsDamage(() -> fixture.aggregator.subscribe(AggregatorFixture.PLAN, 1, Map.of()));
    assertDetectsDamage(() -> fixture.aggregator.advanceTo(2 * SECOND));
  }

  private void appendLateTrade(long step) {
    fixture.appendRows(AggregatorFixture.createTrade(step + 1, step, 1), step);
  }

  private void flipBit(int wordIndex) {
    memory.setAtIndex(JAVA_LONG, wordIndex, memory.getAtIndex(JAVA_LONG, wordIndex) ^ (1L << 51));
  }

  private static void assertDetectsDamage(ThrowingCallable action) {
    assertThatThrownBy(action).hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_UNAVAILABLE);
  }
}
