package io.fenceline.gateway.results;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.parquet.ChunkEncoder;
import io.fenceline.gateway.parquet.ColumnChunk;
import io.fenceline.gateway.parquet.PaddedChunks;
import io.fenceline.gateway.parquet.ParquetLayout;
import io.fenceline.gateway.table.TableColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * A Parquet file of published windows that is never stored. Its layout follows from the blobs'
 * indexes, and a request encodes only the column chunks in its range. Immutable.
 */
final class ResultFile {
  private static final int MAX_GROUP_ROW_COUNT = 1 << 17;
  private static final int MAX_GROUP_CELL_COUNT = 1 << 21;
  private static final int MAX_GROUP_WINDOW_COUNT = 1 << 13;

  /** Contiguous published windows. */
  record Windows(ContentHash flowId, WindowRange range) {}

  /** The windows of a row group. */
  record Group(Windows windows, int rowCount) {}

  /** A column that precedes the outputs, and needs none of their values. */
  record IndexColumn(TableColumn column, Function<ResultRowGroup, ColumnChunk> encoder) {
    static IndexColumn ofText(String name, String text) {
      return new IndexColumn(
          new TableColumn(name, TableColumn.Kind.STRING),
          group -> ChunkEncoder.encodeStrings(List.of(text), new int[group.getRowCount()]));
    }

    static IndexColumn ofNumber(String name, double number) {
      return new IndexColumn(
          new TableColumn(name, TableColumn.Kind.FLOAT64),
          group ->
              ChunkEncoder.encodeRuns(
                  ColumnType.FLOAT64,
                  new long[] {Double.doubleToLongBits(number)},
                  new int[] {group.getRowCount()}));
    }
  }

  /** Reads a row group, with its values or only its indexes. */
  interface GroupLoader {
    ResultRowGroup loadGroup(Group group, RowSelection selection) throws IOException;
  }

  private final List<IndexColumn> indexColumns = new ArrayList<>();
  private final List<String> outputNames;
  private final List<Group> groups = new ArrayList<>();
  private final ParquetLayout layout;

  ResultFile(
      WindowReader reader, List<Windows> parts, List<IndexColumn> labels, List<String> outputNames)
      throws IOException {
    this.outputNames = outputNames;
    List<TableColumn> columns = new ArrayList<>(ResultTable.listColumns(outputNames));
    indexColumns.add(
        new IndexColumn(columns.get(0), group -> group.encodeTimes(ResultBlob.Entry::windowEnd)));
    indexColumns.add(
        new IndexColumn(columns.get(1), group -> group.encodeTimes(ResultBlob.Entry::asOfTime)));
    indexColumns.add(new IndexColumn(columns.get(2), ResultRowGroup::encodeKeys));
    columns.addAll(indexColumns.size(), labels.stream().map(IndexColumn::column).toList());
    indexColumns.addAll(labels);
    var builder = new ParquetLayout.Builder(columns);
    for (Windows part : parts) {
      var planner = new GroupPlanner(builder, part);
      readWindows(reader, part, RowSelection.HASHES_ONLY, planner);
      planner.finishGroup(part.range().end());
    }
    layout = builder.build();
  }

  /** Fails unless all of {@code windows} are published, as they were for the file's URL. */
  static void readWindows(
      WindowReader reader,
      Windows windows,
      RowSelection selection,
      WindowReader.WindowConsumer consumer)
      throws IOException {
    long[] windowCount = {0};
    reader.readWindows(
        windows.flowId(),
        reader.streamPublications(windows.flowId(), windows.range()),
        selection,
        (blob, window) -> {
          windowCount[0]++;
          consumer.acceptWindow(blob, window);
        });
    if (windowCount[0] != windows.range().getWindowCount()) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "Some windows of this URL are no longer published; request a new one");
    }
  }

  ParquetLayout getLayout() {
    return layout;
  }

  /** Returns about the bytes of a row group's blobs. */
  long countValueBytes(Group group) {
    return (long) Double.BYTES * group.rowCount() * (outputNames.size() + 1);
  }

  ParquetLayout.ChunkSource createChunkSource(GroupLoader loader) {
    return (groupIndex, firstColumn, endColumn) -> {
      int firstOutput = Math.max(firstColumn, indexColumns.size());
      List<String> names =
          outputNames.subList(
              firstOutput - indexColumns.size(), Math.max(0, endColumn - indexColumns.size()));
      ResultRowGroup group =
          loader.loadGroup(
              groups.get(groupIndex),
              names.isEmpty() ? RowSelection.HASHES_ONLY : RowSelection.ALL_ROWS);
      IntFunction<byte[]> outputs = names.isEmpty() ? _ -> new byte[0] : group.openOutputs(names);
      return column ->
          column < firstOutput
              ? indexColumns.get(column).encoder().apply(group).bytes()
              : outputs.apply(column - firstOutput);
    };
  }

  /** Divides the windows of one part into row groups. */
  private final class GroupPlanner implements WindowReader.WindowConsumer {
    private final ParquetLayout.Builder builder;
    private final ContentHash flowId;
    private ResultRowGroup group = new ResultRowGroup();
    private long firstWindow;

    GroupPlanner(ParquetLayout.Builder builder, Windows part) {
      this.builder = builder;
      flowId = part.flowId();
      firstWindow = part.range().start();
    }

    @Override
    public void acceptWindow(ResultBlob blob, long window) {
      group.addWindow(blob, window);
      if (group.getRowCount() >= MAX_GROUP_ROW_COUNT
          || (long) group.getRowCount() * outputNames.size() >= MAX_GROUP_CELL_COUNT
          || group.getWindowCount() == MAX_GROUP_WINDOW_COUNT) {
        finishGroup(window + 1);
      }
    }

    void finishGroup(long endWindow) {
      int rowCount = group.getRowCount();
      if (rowCount > 0) {
        var chunks = new ArrayList<ColumnChunk.Description>();
        indexColumns.forEach(column -> chunks.add(column.encoder().apply(group).description()));
        chunks.addAll(
            Collections.nCopies(outputNames.size(), PaddedChunks.describeChunk(rowCount)));
        builder.addRowGroup(rowCount, chunks);
        groups.add(
            new Group(new Windows(flowId, new WindowRange(firstWindow, endWindow)), rowCount));
      }
      group = new ResultRowGroup();
      firstWindow = endWindow;
    }
  }
}
