package io.fenceline.ingest.mapping;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import io.fenceline.ingest.table.SourceFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the names and types of the value columns of files that are added to one dataset. The
 * dataset's own columns come first, then {@code --type}, then the files' content. Not thread-safe.
 */
public final class SchemaResolver {
  private static final int MAX_NAME_LENGTH = 256;

  private final ReadOptions options;
  private final TextValues spelling;
  private final List<String> knownNames = new ArrayList<>();
  private final Set<String> usedNames = new LinkedHashSet<>();
  private final Map<String, ColumnType> fixedTypes = new HashMap<>();
  private final Map<String, ColumnType> inferredTypes = new HashMap<>();
  private final Set<String> unusedTypeNames;

  private final Set<String> unusedNullValueNames;

  /** The columns with a quoted marker of null, which can stand for text or for a number. */
  private final Set<String> markerNames = new HashSet<>();

  /** The refusal of each column whose cells leave its type ambiguous, unless others decide it. */
  private final Map<String, FencelineException> ambiguitiesByName = new HashMap<>();

  /** The names of each file that has two spellings of one name, which are then two columns. */
  private final Set<Set<String>> distinctNameSets = new HashSet<>();

  private final Set<String> notes = new LinkedHashSet<>();

  public SchemaResolver(Schema datasetSchema, ReadOptions options) {
    this.options = options;
    spelling = new TextValues(options);
    unusedTypeNames = new TreeSet<>(options.types().keySet());
    unusedNullValueNames = new TreeSet<>(options.columnNullValues().keySet());
    for (Schema.Column column : datasetSchema.columns()) {
      knownNames.add(column.name());
      fixedTypes.put(column.name(), column.type());
    }
  }

  /** Keeps apart the spellings that one file has side by side. It precedes {@link #addFile}. */
  public void addDistinctNames(ColumnMapping mapping) {
    mapping.names().stream()
        .collect(groupingBy(ColumnNames::normalizeName, toSet()))
        .values()
        .stream()
        .filter(names -> names.size() > 1)
        .forEach(distinctNameSets::add);
  }

  /**
   * Lets the files omit a column that a flag names, if the dataset has it with that flag's type.
   */
  public void acceptOmittedColumns() {
    for (String knownName : knownNames) {
      Predicate<String> isKnown = name -> ColumnNames.hasMatch(List.of(knownName), name);
      unusedTypeNames.removeIf(
          isKnown.and(name -> options.types().get(name) == fixedTypes.get(knownName)));
      unusedNullValueNames.removeIf(isKnown);
    }
  }

  /** Gives a new column {@code type}, whatever its first values are. */
  public void addColumnType(String name, ColumnType type) {
    fixedTypes.putIfAbsent(name, type);
  }

  /** Returns the notes on the names of the added files. */
  public List<String> listNotes() {
    return List.copyOf(notes);
  }

  /** Returns the index in the file of each value column, by its name in the dataset. */
  public Map<String, Integer> addFile(SourceFile file, ColumnMapping mapping) {
    Map<String, Integer> indexesByName = new LinkedHashMap<>();
    for (int index : mapping.valueIndexes()) {
      String name = resolveName(mapping.names().get(index), mapping.names());
      if (!ValueConverter.isValidString(name, MAX_NAME_LENGTH)) {
        throw file.createError(
            "the name of column %d exceeds %d characters".formatted(index + 1, MAX_NAME_LENGTH));
      }
      if (indexesByName.put(name, index) != null) {
        throw file.createError("two columns both become the dataset's column '" + name + "'");
      }
      applyDeclaredType(name, index, mapping);
      addNameNote(name, mapping.names().get(index), mapping.names());
    }
    unusedNullValueNames.removeIf(name -> ColumnNames.hasMatch(mapping.names(), name));
    unusedTypeNames.removeIf(name ->
        ColumnNames.findMatches(mapping.names(), name).stream()
            .anyMatch(index ->
                mapping.keyIndexes().contains(index)
                    || (index == mapping.recordIdIndex()
                        && options.types().get(name) == ColumnType.STRING)));
    usedNames.addAll(indexesByName.keySet());
    indexesByName.keySet().stream()
        .filter(name -> !knownNames.contains(name))
        .forEachOrdered(knownNames::add);
    return indexesByName;
  }

  /** Learns types from {@code chunk}. Returns whether all the file's columns now have one. */
  public boolean inferTypes(
      Map<String, Integer> indexesByName, ColumnMapping mapping, SourceChunk chunk) {
    boolean isComplete = addTypes(indexesByName, index -> inferType(mapping, chunk, index));
    indexesByName.forEach((name, index) -> {
      if (findType(name) == null) {
        examineUntypedColumn(name, ColumnCells.decode(mapping, chunk, index));
      }
    });
    return isComplete;
  }

  /**
   * Tells whether a column of exactly this name has its type. Thread-safe while no file is added.
   */
  public boolean hasFixedType(String name) {
    return fixedTypes.containsKey(name);
  }

  /** Returns the type that {@code --type} or the dataset gives a file's column, if either does. */
  @Nullable ColumnType findFixedType(ColumnMapping mapping, int columnIndex) {
    for (var declared : options.types().entrySet()) {
      if (ColumnNames.findMatches(mapping.names(), declared.getKey()).contains(columnIndex)) {
        return declared.getValue();
      }
    }
    return fixedTypes.get(resolveName(mapping.names().get(columnIndex), mapping.names()));
  }

  /** Returns null if the column holds only nulls, or if its type is ambiguous. Thread-safe. */
  public @Nullable ColumnType inferType(ColumnMapping mapping, SourceChunk chunk, int columnIndex) {
    SourceColumn column = chunk.decoder().apply(columnIndex);
    NullMarkers markers = spelling.getNullMarkers(mapping.names().get(columnIndex));
    boolean hasFinalTypes = mapping.hasExportLayout() || options.format() == InputFormat.NATIVE;
    return !hasFinalTypes
            && TypeInference.findMarkerAmongAmounts(column, chunk.rowCount(), markers) >= 0
        ? null
        : TypeInference.inferType(column, chunk.rowCount(), markers);
  }

  private void examineUntypedColumn(String name, ColumnCells cells) {
    NullMarkers markers = spelling.getNullMarkers(cells.name());
    int rowCount = cells.chunk().rowCount();
    if (!(cells.column() instanceof SourceColumn.Text column)) {
      throw cells.createError(
          ErrorCode.INVALID_ARGUMENT,
          TypeInference.findMarkerAmongAmounts(cells.column(), rowCount, markers),
          "marks a missing value, and the column's other strings are numbers. Choose --type COLUMN=float64 or COLUMN=string");
    }
    for (int row = 0; row < rowCount; row++) {
      if (column.isLiteral()[row]) {
        markerNames.add(name);
      }
      String text = markers.hasCodes() ? column.getText(row) : null;
      if (text != null
          && markers.isCode(text)
          && !Character.isDigit(text.charAt(0))
          && !ambiguitiesByName.containsKey(name)) {
        ambiguitiesByName.put(
            name,
            cells.createError(
                ErrorCode.INVALID_ARGUMENT,
                row,
                "is a --null-value, but the column has no other value, so it can be a code. Choose --type COLUMN=float64 or COLUMN=string, or name the flag's column with --column-null-value COLUMN="
                    + text));
      }
    }
  }

  /**
   * Tells whether a column has a {@code --type} or holds strings. Thread-safe while no file is
   * added.
   */
  public boolean isDeclaredOrString(String sourceName) {
    List<String> names =
        Stream.concat(
                options.types().keySet().stream(),
                knownNames.stream().filter(name -> fixedTypes.get(name) == ColumnType.STRING))
            .toList();
    return !ColumnNames.findMatches(names, sourceName).isEmpty();
  }

  /** As {@link #inferTypes}, with the result of {@link #inferType} for each column index. */
  public boolean addTypes(
      Map<String, Integer> indexesByName, IntFunction<@Nullable ColumnType> getType) {
    indexesByName.forEach((name, index) -> {
      ColumnType type = fixedTypes.containsKey(name) ? null : getType.apply(index);
      if (type != null) {
        inferredTypes.merge(name, type, SchemaResolver::mergeTypes);
      }
    });
    return indexesByName.keySet().stream().allMatch(name -> findType(name) != null);
  }

  /**
   * Returns the columns of the added files.
   *
   * @param defaultType the type of a column that held only unquoted nulls; null omits such a column
   */
  public Schema buildSchema(@Nullable ColumnType defaultType) {
    if (!unusedTypeNames.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--type names %s, but the value columns are %s".formatted(unusedTypeNames, usedNames));
    }
    if (!unusedNullValueNames.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "--column-null-value names %s, but the value columns are %s"
              .formatted(unusedNullValueNames, usedNames));
    }
    List<Schema.Column> columns = new ArrayList<>();
    for (String name : usedNames) {
      if (findType(name) == null && ambiguitiesByName.containsKey(name)) {
        throw ambiguitiesByName.get(name);
      }
      ColumnType type =
          findType(name) == null && !markerNames.contains(name) ? defaultType : findType(name);
      if (type != null) {
        columns.add(new Schema.Column(name, type));
      }
    }
    return new Schema(columns);
  }

  private @Nullable ColumnType findType(String name) {
    return fixedTypes.containsKey(name) ? fixedTypes.get(name) : inferredTypes.get(name);
  }

  /** Keeps the first type, so that a later file's unfit cell is reported, but widens integers. */
  private static ColumnType mergeTypes(ColumnType first, ColumnType second) {
    return first == ColumnType.INT64 && second == ColumnType.FLOAT64 ? second : first;
  }

  /** Reuses the dataset's spelling, and avoids the names that an export gives to other columns. */
  private String resolveName(String sourceName, List<String> sourceNames) {
    String name = ColumnNames.toValueName(sourceName);
    List<Integer> matches = ColumnNames.findMatches(knownNames, name);
    if (matches.size() != 1) {
      return name;
    }
    String knownName = knownNames.get(matches.getFirst());
    boolean isDistinct =
        sourceNames.contains(knownName)
            || distinctNameSets.stream()
                .anyMatch(names -> names.contains(name) && names.contains(knownName));
    return isDistinct ? name : knownName;
  }

  private void addNameNote(String name, String sourceName, List<String> sourceNames) {
    if (!name.equals(sourceName)) {
      notes.add("Column '%s' is stored as '%s'".formatted(sourceName, name));
    } else if (!knownNames.contains(name)) {
      knownNames.stream()
          .filter(knownName -> knownName.equalsIgnoreCase(name) && !sourceNames.contains(knownName))
          .forEach(knownName ->
              notes.add(
                  "Column '%s' is stored as a new column beside '%s'".formatted(name, knownName)));
    }
  }

  private void applyDeclaredType(String name, int index, ColumnMapping mapping) {
    options
        .types()
        .forEach((declaredName, type) -> {
          if (ColumnNames.findMatches(mapping.names(), declaredName).contains(index)) {
            unusedTypeNames.remove(declaredName);
            ColumnType existingType = fixedTypes.put(name, type);
            if (existingType != null && mergeTypes(existingType, type) != type) {
              throw new FencelineException(
                  ErrorCode.SCHEMA_MISMATCH,
                  "--type makes column '%s' %s, but in the dataset it is %s. Only a column of zeros and nulls changes its type, in an import. Rename the column, or import all files into a new dataset"
                      .formatted(name, type, existingType));
            }
          }
        });
  }
}
