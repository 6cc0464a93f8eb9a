package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends the selected {@link PartitionDirectories} that a file lacks as columns of text. */
final class PartitionReader implements FormatReader {
  private final FormatReader reader;
  private final List<String> addedNames = new ArrayList<>();
  private final List<String> addedValues = new ArrayList<>();
  private final List<String> notes = new ArrayList<>();

  PartitionReader(FormatReader reader, SourceFile file, ReadOptions options) {
    this.reader = reader;
    Map<String, String> selectedValues = PartitionDirectories.selectValues(file.name(), options);
    PartitionDirectories.parseValues(file.name())
        .forEach((name, value) -> {
          if (ColumnNames.hasMatch(reader.getColumnNames(), name)) {
            return;
          }
          if (selectedValues.containsKey(name)) {
            addedNames.add(name);
            addedValues.add(value);
          } else {
            notes.add(
                "The partition directories '%1$s=' were not read; --key, --columns or --type %1$s=TYPE reads them as a column"
                    .formatted(name));
          }
        });
  }

  @Override
  public List<String> getColumnNames() {
    return Stream.concat(reader.getColumnNames().stream(), addedNames.stream()).toList();
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    int firstIndex = reader.getColumnNames().size();
    SourceChunk chunk = reader.readChunk(selectFileIndexes(columnIndexes), maxRowCount);
    if (chunk == null) {
      return null;
    }
    IntFunction<BitSet> fieldSets = chunk.fieldSets();
    return new SourceChunk(
        chunk.rowCount(),
        index ->
            index < firstIndex
                ? chunk.decoder().apply(index)
                : repeatText(addedValues.get(index - firstIndex), chunk.rowCount()),
        chunk.locator(),
        fieldSets == null
            ? null
            : row -> {
              var fields = (BitSet) fieldSets.apply(row).clone();
              fields.set(firstIndex, firstIndex + addedNames.size());
              return fields;
            },
        chunk.footerRemedy());
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return Stream.concat(
            reader.listNotes(selectFileIndexes(columnIndexes)).stream(), notes.stream())
        .toList();
  }

  @Override
  public void addAbsentColumns(UnaryOperator<List<String>> listAbsentNames) {
    reader.addAbsentColumns(_ -> listAbsentNames.apply(getColumnNames()));
  }

  @Override
  public long getSkippedRowCount() {
    return reader.getSkippedRowCount();
  }

  @Override
  public boolean suggestsDecimalComma() {
    return reader.suggestsDecimalComma();
  }

  @Override
  public Optional<String> findDelimiter() {
    return reader.findDelimiter();
  }

  @Override
  public List<String> listReplacedNames() {
    return reader.listReplacedNames();
  }

  @Override
  public void refuseSkippedData(List<Integer> timeIndexes, Predicate<String> isTime)
      throws IOException {
    // A time may start with the date of a partition directory, which every row has.
    List<Integer> fileIndexes = selectFileIndexes(timeIndexes);
    int firstIndex = reader.getColumnNames().size();
    String prefix =
        timeIndexes.stream()
            .filter(index -> index >= firstIndex)
            .map(index -> addedValues.get(index - firstIndex) + " ")
            .collect(Collectors.joining());
    if (!fileIndexes.isEmpty()) {
      reader.refuseSkippedData(fileIndexes, text -> isTime.test(prefix + text));
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private List<Integer> selectFileIndexes(List<Integer> columnIndexes) {
    int columnCount = reader.getColumnNames().size();
    return columnIndexes.stream().filter(index -> index < columnCount).toList();
  }

  private static SourceColumn repeatText(String text, int rowCount) {
    int[] ends = new int[rowCount];
    Arrays.fill(ends, text.length());
    return new SourceColumn.Text(
        text.toCharArray(), new int[rowCount], ends, new boolean[rowCount]);
  }
}
