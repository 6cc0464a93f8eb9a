package io.fenceline.ingest.table;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.NativeBatch;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.SourceMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a {@link NativeBatch}, whose lengths and codes it does not trust. */
final class NativeBatchReader implements FormatReader {
  private final SourceFile file;
  private final NativeBatch batch;
  private final List<Set<String>> sourceNameSets;
  private boolean isConsumed;

  NativeBatchReader(SourceFile file) throws IOException {
    this.file = file;
    try (InputStream input = Channels.newInputStream(file.content().openChannel())) {
      batch = NativeBatch.decode(input.readNBytes(FeedApi.MAX_BATCH_BYTE_COUNT));
    }
    if (batch.rowCount() < 0 || batch.names().size() != batch.columns().size()) {
      throw file.createError("row_count is negative, or names and columns differ in length");
    }
    for (int index = 0; index < batch.names().size(); index++) {
      if (!isValid(batch.columns().get(index), batch.rowCount())) {
        throw file.createError(
            "column '%s' does not hold row_count=%d valid values"
                .formatted(batch.names().get(index), batch.rowCount()));
      }
    }
    sourceNameSets =
        hasSourceColumns()
            ? Arrays.stream(batch.columns().getLast().dictionary())
                .map(SourceMetadata::decodeNames)
                .toList()
            : List.of();
  }

  @Override
  public List<String> getColumnNames() {
    List<String> names = new ArrayList<>(batch.names().subList(0, getTypedColumnCount()));
    if (hasSourceColumns()) {
      // A field that has had only nulls has no type, and thus no column.
      Set<String> untypedNames = new TreeSet<>();
      sourceNameSets.forEach(untypedNames::addAll);
      names.forEach(untypedNames::remove);
      names.addAll(untypedNames);
    }
    return names;
  }

  private int getTypedColumnCount() {
    return batch.names().size() - (hasSourceColumns() ? 1 : 0);
  }

  /** {@code feed send} passes on which fields each of its JSON lines had, in the last column. */
  private boolean hasSourceColumns() {
    return !batch.names().isEmpty()
        && batch.names().getLast().equals(SourceMetadata.COLUMN_NAMES.name())
        && batch.columns().getLast().type() == ColumnType.STRING;
  }

  private IntFunction<BitSet> decodeFieldSets(ValueColumn sourceColumns) {
    List<String> names = getColumnNames();
    var allFields = new BitSet();
    allFields.set(0, names.size());
    List<BitSet> fieldSets = new ArrayList<>();
    for (Set<String> presentNames : sourceNameSets) {
      var fields = new BitSet();
      IntStream.range(0, names.size())
          .filter(index -> presentNames.contains(names.get(index)))
          .forEach(fields::set);
      fieldSets.add(fields);
    }
    int columnCount = getTypedColumnCount();
    return row -> {
      if (sourceColumns.isNull(row)) {
        return allFields;
      }
      int code = (int) sourceColumns.values()[row];
      if (!SourceMetadata.isRelative(sourceColumns.dictionary()[code])) {
        return fieldSets.get(code);
      }
      var fields = (BitSet) fieldSets.get(code).clone();
      IntStream.range(0, columnCount)
          .filter(index -> !batch.columns().get(index).isNull(row))
          .forEach(fields::set);
      return fields;
    };
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) {
    if (isConsumed || batch.rowCount() == 0) {
      return null;
    }
    isConsumed = true;
    return new SourceChunk(
        batch.rowCount(),
        index ->
            index < getTypedColumnCount()
                ? new SourceColumn.Typed(batch.columns().get(index))
                : SourceColumn.Text.ofNulls(batch.rowCount()),
        file::describeRow,
        hasSourceColumns() ? decodeFieldSets(batch.columns().getLast()) : null);
  }

  @Override
  public void close() {}

  private static boolean isValid(ValueColumn column, int rowCount) {
    boolean[] nulls = column.nulls();
    if (column.values().length != rowCount || (nulls != null && nulls.length != rowCount)) {
      return false;
    }
    return switch (column.type()) {
      case FLOAT64, INT64 -> true;
      case BOOLEAN -> hasCodesBelow(column, 2);
      case STRING ->
          !Arrays.asList(column.dictionary()).contains(null)
              && hasCodesBelow(column, column.dictionary().length);
    };
  }

  private static boolean hasCodesBelow(ValueColumn column, int limit) {
    long[] codes = column.values();
    return IntStream.range(0, codes.length)
        .allMatch(row -> column.isNull(row) || (codes[row] >= 0 && codes[row] < limit));
  }
}
