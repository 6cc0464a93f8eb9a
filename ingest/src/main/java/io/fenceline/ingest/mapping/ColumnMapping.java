package io.fenceline.ingest.mapping;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Records;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The role of each column of one file, by index. An index of -1 means that there is no such column.
 *
 * @param fileKey the key of every row, or the first part of it, if it comes from the file's name
 */
public record ColumnMapping(
    List<String> names,
    @Nullable String fileKey,
    List<Integer> keyIndexes,
    List<Integer> eventTimeIndexes,
    List<Integer> knownTimeIndexes,
    int recordIdIndex,
    int deletedIndex,
    List<Integer> valueIndexes) {

  private static final int MAX_TIME_PART_COUNT = 8;
  private static final int MAX_LISTED_LENGTH = 600;

  /** Finds the columns that {@code options} name, or the default ones. */
  public static ColumnMapping resolve(TableReader table, ReadOptions options) {
    ColumnMapping mapping = assignColumns(table, options);
    mapping.refuseSkippedData(table, options);
    return mapping;
  }

  /** As {@link #resolve}. A feed ignores the column of known times, so its rows may lack it. */
  public static ColumnMapping resolveForFeed(TableReader table, ReadOptions options) {
    String name = options.knownTime();
    boolean isAbsent = name != null && !hasTimeColumn(table.getColumnNames(), name);
    return resolve(
        table, isAbsent ? Records.replaceComponent(options, "knownTime", null) : options);
  }

  /** Tells whether {@code names} have any of the columns that the value of a time flag lists. */
  public static boolean hasTimeColumn(List<String> names, String flagValue) {
    return Stream.concat(Stream.of(flagValue), Stream.of(flagValue.split(",", -1)))
        .anyMatch(name -> ColumnNames.hasMatch(names, name));
  }

  /** Makes {@code table} refuse a header or footer row that has a valid event time. */
  public void refuseSkippedData(TableReader table, ReadOptions options) {
    table.refuseSkippedData(
        eventTimeIndexes,
        text ->
            text.length() <= ColumnCells.MAX_REQUIRED_LENGTH
                && TimeConverter.isEventTime(options, text));
  }

  private static ColumnMapping assignColumns(TableReader table, ReadOptions options) {
    var finder = new ColumnFinder(table.getFile(), table.getColumnNames());
    String fileKey = options.keyFromFilename() ? FileKeys.requireKey(table.getFile()) : null;
    List<String> keyNames =
        options.key().isEmpty() && fileKey == null ? List.of(ReadOptions.KEY) : options.key();
    List<Integer> eventTimeIndexes =
        finder.assignTimeColumns(options.getEventTimeName(), "--event-time");
    return new ColumnMapping(
        finder.names,
        fileKey,
        keyNames.stream()
            .map(name -> finder.assignColumn(name, "--key, or pass --key-from-filename"))
            .toList(),
        eventTimeIndexes,
        finder.isAbsent(options.knownTime(), ReadOptions.KNOWN_TIME)
            ? List.of()
            : finder.assignTimeColumns(
                requireNonNullElse(options.knownTime(), ReadOptions.KNOWN_TIME), "--known-time"),
        finder.assignRecordIdColumn(options),
        finder.assignOptionalColumn(options.deleted(), ReadOptions.DELETED, "--deleted"),
        finder.assignValueColumns(options.columns()));
  }

  /** Returns nothing if {@link #resolve} would fail, which reading the file then reports. */
  public static Optional<ColumnMapping> find(SourceFile file, ReadOptions options) {
    try (TableReader table = TableReader.open(file, options)) {
      return Optional.of(resolve(table, options));
    } catch (FencelineException e) {
      if (e.getErrorCode().isMissingBlob()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Tells whether the file starts with the columns of an export, whose values need no checks. */
  public boolean hasExportLayout() {
    return ExportLayout.hasExportNames(names) && deletedIndex == ExportLayout.DELETED_INDEX;
  }

  /** Returns the names of the columns that have no role. */
  public List<String> listIgnoredNames() {
    Set<Integer> selectedIndexes = Set.copyOf(listSelectedIndexes());
    return IntStream.range(0, names.size())
        .filter(index -> !selectedIndexes.contains(index))
        .mapToObj(names::get)
        .toList();
  }

  public static String removeDirectory(String fileName) {
    return fileName.substring(Math.max(fileName.lastIndexOf('/'), fileName.lastIndexOf('\\')) + 1);
  }

  /** Returns the columns' names as a flag lists them. */
  String joinNames(List<Integer> indexes) {
    return String.join(",", indexes.stream().map(names::get).toList());
  }

  /** Returns the indexes of all columns that have a role. */
  public List<Integer> listSelectedIndexes() {
    var idAndDeleted = List.of(recordIdIndex, deletedIndex);
    return Stream.of(keyIndexes, eventTimeIndexes, knownTimeIndexes, idAndDeleted, valueIndexes)
        .flatMap(List::stream)
        .filter(index -> index >= 0)
        .distinct()
        .sorted()
        .toList();
  }

  private static final class ColumnFinder {
    private final SourceFile file;
    private final List<String> names;
    private final BitSet assignedIndexes = new BitSet();

    ColumnFinder(SourceFile file, List<String> names) {
      this.file = file;
      this.names = names;
    }

    int assignColumn(String name, String flag) {
      List<Integer> matches = ColumnNames.findMatches(names, name);
      if (matches.isEmpty()) {
        String listed = names.toString();
        throw file.createError(
            "there is no column '%s' among %s. Name the column with %s"
                .formatted(
                    name, listed.substring(0, Math.min(listed.length(), MAX_LISTED_LENGTH)), flag));
      }
      if (matches.size() > 1) {
        throw file.createError(
            "duplicate column name '%s': columns %d and %d both have it"
                .formatted(name, matches.get(0) + 1, matches.get(1) + 1));
      }
      assignedIndexes.set(matches.getFirst());
      return matches.getFirst();
    }

    /** Splits {@code name} at its commas, unless a column has that whole name. */
    List<Integer> assignTimeColumns(String name, String flag) {
      boolean isWhole = !ColumnNames.findMatches(names, name).isEmpty();
      List<String> parts = isWhole ? List.of(name) : List.of(name.split(",", MAX_TIME_PART_COUNT));
      return parts.stream().map(part -> assignColumn(part, flag)).toList();
    }

    boolean isAbsent(@Nullable String name, String defaultName) {
      return name == null && ColumnNames.findMatches(names, defaultName).isEmpty();
    }

    /** A record id of text is stored as a hash, so its column stays a value too. */
    int assignRecordIdColumn(ReadOptions options) {
      int index = assignOptionalColumn(options.recordId(), ReadOptions.RECORD_ID, "--record-id");
      if (index >= 0 && TextRecordIds.isDeclared(options, names.get(index))) {
        assignedIndexes.clear(index);
      }
      return index;
    }

    int assignOptionalColumn(@Nullable String name, String defaultName, String flag) {
      return isAbsent(name, defaultName)
          ? -1
          : assignColumn(requireNonNullElse(name, defaultName), flag);
    }

    /**
     * By default takes all that remain, except a data frame's index and an export's visible times.
     */
    List<Integer> assignValueColumns(List<String> selectedNames) {
      int visibleTimeIndex = ExportLayout.findVisibleTimeIndex(names);
      List<String> valueNames =
          selectedNames.isEmpty()
              ? IntStream.range(0, names.size())
                  .filter(index -> !assignedIndexes.get(index) && index != visibleTimeIndex)
                  .mapToObj(names::get)
                  .filter(name -> !name.isBlank() && !name.startsWith("__index_level_"))
                  .toList()
              : selectedNames;
      return valueNames.stream().map(name -> assignColumn(name, "--columns")).distinct().toList();
    }
  }
}
