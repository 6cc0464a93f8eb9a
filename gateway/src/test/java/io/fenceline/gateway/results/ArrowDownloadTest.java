package io.fenceline.gateway.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.TableFormat;
import io.fenceline.client.results.PackedArrowStream;
import io.fenceline.client.results.PackedWindowWriter;
import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.table.ArrowWindowWriter;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.gateway.table.TableWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArrowDownloadTest {
  private static final List<String> OUTPUTS = List.of("x", "y");
  private static final List<TableColumn> COLUMNS = ResultTable.listColumns(OUTPUTS);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 100})
  void writesTheRowsOfTheTableWriter(int windowCount) throws IOException {
    var expected = new ByteArrayOutputStream();
    var actual = new ByteArrayOutputStream();

    try (var tableWriter = TableWriter.create(TableFormat.ARROW, COLUMNS, expected);
        var windowWriter = new ArrowWindowWriter(OUTPUTS, Channels.newChannel(actual))) {
      var table = new ResultTable(tableWriter);
      for (WindowResult window : generateWindows(windowCount)) {
        table.addWindow(window);
        windowWriter.addWindow(window);
      }
      table.flushWindows();
      tableWriter.finishTable();
      windowWriter.finishTable();
    }

    assertThat(readRows(actual)).isEqualTo(readRows(expected));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 7, 100})
  void packedWindowsDecodeToTheSameBytes(int windowCount) throws IOException {
    List<WindowResult> windows = generateWindows(windowCount);
    var expected = new ByteArrayOutputStream();
    try (var writer = new ArrowWindowWriter(OUTPUTS, Channels.newChannel(expected))) {
      for (WindowResult window : windows) {
        writer.addWindow(window);
      }
      writer.finishTable();
    }

    var decoded = new PackedArrowStream(new ByteArrayInputStream(packWindows(windows)));

    assertThat(decoded.readAllBytes()).isEqualTo(expected.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(strings = {"x,y", "y", "y,x"})
  void packsABlobAsItsDecodedWindows(String names) throws IOException {
    List<String> outputs = List.of(names.split(","));
    var random = new SplittableRandom(1);
    var table = KeyTable.of(IntStream.range(1_000, 2_000).mapToObj(Integer::toString).toList());
    var blobWriter = new ResultBlobWriter();
    int[] rowCounts = {0, 300, 1_000, 7, 0, 257};
    for (int window = 0; window < rowCounts.length; window++) {
      double[][] columns = {
        random.doubles(rowCounts[window]).map(value -> value < 0.2 ? Double.NaN : value).toArray(),
        random.ints(rowCounts[window], 0, 3).asDoubleStream().toArray()
      };
      var keys = new ResultKeys(table, IntStream.range(0, rowCounts[window]).toArray());
      blobWriter.append(new WindowResult(window, window, window + 1, OUTPUTS, keys, columns));
    }
    ResultBlob blob = ResultBlob.open(blobWriter.finish());
    var expected = new ByteArrayOutputStream();
    var actual = new ByteArrayOutputStream();
    var windowPacker = createPacker(outputs, Channels.newChannel(expected));
    var blobPacker = createPacker(outputs, Channels.newChannel(actual));

    for (int window = 0; window < rowCounts.length; window++) {
      windowPacker.addWindow(blob.readWindow(window, outputs));
      blobPacker.addWindow(blob, window);
    }
    windowPacker.finishTable();
    blobPacker.finishTable();

    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5, 1_000})
  void truncatedPackedWindowsFail(int missingByteCount) throws IOException {
    byte[] packed = packWindows(generateWindows(100));
    var decoded =
        new PackedArrowStream(
            new ByteArrayInputStream(packed, 0, packed.length - missingByteCount));

    assertThatThrownBy(decoded::readAllBytes).isInstanceOf(EOFException.class);
  }

  @Test
  void throwsTheFailureOfAWriteInTheBackground() throws IOException {
    WritableByteChannel channel = Channels.newChannel(new ByteArrayOutputStream());
    try (var writer = new ArrowWindowWriter(OUTPUTS, channel)) {
      channel.close();

      assertThatThrownBy(
              () -> {
                for (WindowResult window : generateWindows(100)) {
                  writer.addWindow(window);
                }
                writer.finishTable();
              })
          .isInstanceOf(ClosedChannelException.class);
    }
  }

  @Test
  void referencesNoBlobAfterItsRelease() throws IOException {
    var keys = ResultKeys.of(IntStream.range(1_000, 2_000).mapToObj(Integer::toString).toList());
    double[][] columns = new double[OUTPUTS.size()][keys.getCount()];
    List<WindowResult> windows =
        IntStream.range(0, 100)
            .mapToObj(
                window -> new WindowResult(window, window, window + 1, OUTPUTS, keys, columns))
            .toList();
    var bytes = new ByteArrayOutputStream();
    try (var writer = createPacker(OUTPUTS, Channels.newChannel(bytes))) {
      WeakReference<ResultBlob> blob = addBlob(writer, windows.subList(0, 50));

      writer.releaseBlobs();

      await()
          .until(() -> {
            System.gc();
            return blob.get() == null;
          });
      addBlob(writer, windows.subList(50, 100));
      writer.finishTable();
    }
    assertThat(new PackedArrowStream(new ByteArrayInputStream(bytes.toByteArray())))
        .hasSameContentAs(new PackedArrowStream(new ByteArrayInputStream(packWindows(windows))));
  }

  private static WeakReference<ResultBlob> addBlob(
      PackedWindowWriter writer, List<WindowResult> windows) throws IOException {
    var blobWriter = new ResultBlobWriter();
    windows.forEach(blobWriter::append);
    ResultBlob blob = ResultBlob.open(blobWriter.finish());
    for (int index = 0; index < windows.size(); index++) {
      writer.addWindow(blob, blob.getFirstWindow() + index);
    }
    return new WeakReference<>(blob);
  }

  @Test
  void writesFramesInOrderWhicheverIsEncodedFirst() throws IOException {
    List<WindowResult> windows = generateWindows(100);
    var bytes = new ByteArrayOutputStream();
    var heldJobs = new ArrayDeque<Runnable>();
    var frameCount = new AtomicInteger();
    Executor swapsFirstFrames =
        job -> {
          heldJobs.push(job);
          while (frameCount.get() > 0 && !heldJobs.isEmpty()) {
            heldJobs.pop().run();
          }
          frameCount.incrementAndGet();
        };

    try (var writer =
        new PackedWindowWriter(OUTPUTS, Channels.newChannel(bytes)::write, swapsFirstFrames)) {
      for (WindowResult window : windows) {
        writer.addWindow(window);
      }
      writer.finishTable();
    }

    assertThat(frameCount).hasValueGreaterThan(2);
    assertThat(bytes.toByteArray()).isEqualTo(packWindows(windows));
  }

  @Test
  void writesNoPackedFrameAfterOneHasFailed() {
    var writeCount = new AtomicInteger();
    var failure = new IOException("injected");
    PackedWindowWriter.FrameSink sink =
        _ -> {
          writeCount.incrementAndGet();
          throw failure;
        };

    assertThatThrownBy(
            () -> {
              try (var writer = new PackedWindowWriter(OUTPUTS, sink, Thread::startVirtualThread)) {
                for (WindowResult window : generateWindows(100)) {
                  writer.addWindow(window);
                }
                writer.finishTable();
              }
            })
        .isSameAs(failure);

    assertThat(writeCount).hasValue(1);
  }

  @Test
  void partsOfAPackedStreamContinueItsReads() throws IOException {
    byte[] packed = packWindows(generateWindows(100));
    var decoded = new PackedArrowStream(new ByteArrayInputStream(packed));
    var bytes = new ByteArrayOutputStream();

    bytes.write(decoded.readNBytes(1_001));
    for (ByteBuffer part = decoded.readPart(); part != null; part = decoded.readPart()) {
      bytes.write(part.array(), part.arrayOffset() + part.position(), part.remaining());
    }

    assertThat(bytes.toByteArray())
        .isEqualTo(new PackedArrowStream(new ByteArrayInputStream(packed)).readAllBytes());
  }

  private static PackedWindowWriter createPacker(
      List<String> outputs, WritableByteChannel channel) {
    return new PackedWindowWriter(outputs, channel::write, Thread::startVirtualThread);
  }

  private static byte[] packWindows(List<WindowResult> windows) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var writer = createPacker(OUTPUTS, Channels.newChannel(bytes));
    for (WindowResult window : windows) {
      writer.addWindow(window);
    }
    writer.finishTable();
    return bytes.toByteArray();
  }

  /** Windows have no to thousands of rows. They keep the previous keys, their table, or neither. */
  private static List<WindowResult> generateWindows(int windowCount) {
    var random = new SplittableRandom(windowCount);
    List<WindowResult> windows = new ArrayList<>();
    ResultKeys keys = ResultKeys.of(List.of(""));
    for (long window = 0; window < windowCount; window++) {
      double[][] columns = new double[OUTPUTS.size()][];
      for (int index = 0; index < columns.length; index++) {
        double nullFraction = random.nextInt(3) == 0 ? 0.2 : 0;
        columns[index] =
            random
                .doubles(keys.getCount())
                .map(value -> value < nullFraction ? Double.NaN : value)
                .toArray();
      }
      windows.add(new WindowResult(window, 60 * window, 60 * window + 1, OUTPUTS, keys, columns));
      if (random.nextBoolean()) {
        KeyTable table = keys.getTable();
        if (random.nextBoolean()) {
          String prefix = "é".repeat(random.nextInt(9));
          int keyCount = random.nextInt(1 << random.nextInt(16));
          table =
              KeyTable.of(IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList());
        }
        keys =
            new ResultKeys(
                table,
                IntStream.range(0, table.getKeyCount())
                    .filter(_ -> random.nextInt(4) > 0)
                    .toArray());
      }
      if (window == 50) {
        var table = KeyTable.of(IntStream.range(0, 70_000).mapToObj(Integer::toString).toList());
        keys = new ResultKeys(table, new int[] {1, 65_536, 69_999});
      }
    }
    return windows;
  }

  private static List<String> readRows(ByteArrayOutputStream bytes) throws IOException {
    try (var allocator = new RootAllocator();
        var reader =
            new ArrowStreamReader(new ByteArrayInputStream(bytes.toByteArray()), allocator)) {
      var rows = new ArrayList<>(List.of(reader.getVectorSchemaRoot().getSchema().toString()));
      while (reader.loadNextBatch()) {
        reader.getVectorSchemaRoot().contentToTSVString().lines().skip(1).forEach(rows::add);
      }
      return rows;
    }
  }
}
