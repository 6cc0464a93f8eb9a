package io.fenceline.gateway.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.TableFormat;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.table.ArrowWindowWriter;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.gateway.table.TableWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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
        var windowWriter = new ArrowWindowWriter(COLUMNS, Channels.newChannel(actual))) {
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

  @Test
  void throwsTheFailureOfAWriteInTheBackground() throws IOException {
    WritableByteChannel channel = Channels.newChannel(new ByteArrayOutputStream());
    try (var writer = new ArrowWindowWriter(COLUMNS, channel)) {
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

  /** Windows have no to thousands of rows, and half of them keep the previous keys. */
  private static List<WindowResult> generateWindows(int windowCount) {
    var random = new SplittableRandom(windowCount);
    List<WindowResult> windows = new ArrayList<>();
    ResultKeys keys = ResultKeys.of(List.of(""));
    for (long window = 0; window < windowCount; window++) {
      double[][] columns = new double[OUTPUTS.size()][];
      for (int index = 0; index < columns.length; index++) {
        columns[index] =
            random
                .doubles(keys.getCount())
                .map(value -> value < 0.2 ? Double.NaN : value)
                .toArray();
      }
      windows.add(new WindowResult(window, 60 * window, 60 * window + 1, OUTPUTS, keys, columns));
      if (random.nextBoolean()) {
        String prefix = "é".repeat(random.nextInt(9));
        keys =
            ResultKeys.of(
                IntStream.range(0, random.nextInt(1 << random.nextInt(16)))
                    .mapToObj(index -> prefix + index)
                    .toList());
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
