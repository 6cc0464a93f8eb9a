package io.fenceline.ingest.kafka;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.ColumnNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The fields of the Avro records of one batch. A field that a schema has renamed with an alias is
 * read under the name that the dataset or the options have, whichever schema wrote the record. Not
 * thread-safe.
 */
final class AvroFields {
  private final String recordName;
  private final io.fenceline.core.record.Schema datasetSchema;
  private final ReadOptions options;
  private final Map<String, String> pathsByAlias;
  private final Map<String, Set<String>> omittedPathsByAbsentName = new HashMap<>();
  private final IdentityHashMap<Schema, Map<String, List<String>>> namesBySchema =
      new IdentityHashMap<>();
  private final Set<String> binaryPaths = new HashSet<>();
  private final List<String> notes = new ArrayList<>();

  /** {@code checkpoint} has the aliases and omitted fields of the source's earlier records. */
  AvroFields(
      String recordName,
      io.fenceline.core.record.Schema datasetSchema,
      ReadOptions options,
      KafkaCheckpoint checkpoint) {
    this.datasetSchema = datasetSchema;
    this.recordName = recordName;
    this.options = options;
    pathsByAlias = new TreeMap<>(checkpoint.fieldAliases());
    checkpoint.omittedFields().forEach(this::addOmittedPaths);
  }

  static String appendName(String path, String name) {
    return path.isEmpty() ? name : path + "." + name;
  }

  /** Returns the path of the field that declares each alias. */
  Map<String, String> getPathsByAlias() {
    return pathsByAlias;
  }

  /** Returns, by stated name, the fields that {@code --columns} left out of records without it. */
  Map<String, Set<String>> getOmittedPaths() {
    return omittedPathsByAbsentName;
  }

  List<String> getNotes() {
    return notes;
  }

  /** Returns the name to read each field of the record at {@code path} under. */
  List<String> resolveNames(Schema record, String path) {
    return namesBySchema
        .computeIfAbsent(record, _ -> new HashMap<>())
        .computeIfAbsent(path, _ -> computeNames(record, path));
  }

  void addBinaryPath(String path) {
    binaryPaths.add(path);
  }

  /** Refuses bytes in place of a number, because their hexadecimal text can look like one. */
  void checkBinaryFields() {
    for (String path : binaryPaths) {
      ColumnType type = findType(path);
      if (type != null && type != ColumnType.STRING) {
        throw new FencelineException(
            ErrorCode.SCHEMA_MISMATCH,
            "%s: field '%s' holds bytes, which are read only as hexadecimal text, but it is read as %s. For a decimal, put logicalType, precision and scale inside the field's type. For text, pass --type '%2$s=string' with a new column, or leave the field out with --columns"
                .formatted(recordName, path, type.name().toLowerCase(Locale.ROOT)));
      }
    }
  }

  private @Nullable ColumnType findType(String path) {
    for (Map.Entry<String, ColumnType> declared : options.types().entrySet()) {
      if (isSameName(declared.getKey(), path)) {
        return declared.getValue();
      }
    }
    if (isSameName(requireNonNullElse(options.recordId(), ReadOptions.RECORD_ID), path)
        || isSameName(options.getEventTimeName(), path)) {
      return ColumnType.INT64;
    }
    boolean isSelected =
        options.columns().isEmpty() || ColumnNames.hasMatch(options.columns(), path);
    return datasetSchema.columns().stream()
        .filter(column -> isSelected && isSameName(column.name(), ColumnNames.toValueName(path)))
        .map(column -> column.type())
        .findFirst()
        .orElse(null);
  }

  private static boolean isSameName(String first, String second) {
    return ColumnNames.hasMatch(List.of(first), second);
  }

  private List<String> computeNames(Schema record, String path) {
    List<String> names =
        new ArrayList<>(record.getFields().stream().map(Schema.Field::name).toList());
    // The paths below a map's keys are unbounded, and only those that the options name are columns.
    if (!path.isEmpty() && !isKnown(path)) {
      return names;
    }
    for (Schema.Field field : record.getFields()) {
      for (String alias : field.aliases()) {
        pathsByAlias.put(appendName(path, alias), appendName(path, field.name()));
      }
    }
    for (int index = 0; !pathsByAlias.isEmpty() && index < names.size(); index++) {
      names.set(index, resolveName(record, path, names.get(index), names));
    }
    recordAbsentNames(path, names);
    return names;
  }

  /** A later schema can reveal that one of these fields is the absent one under its former name. */
  private void recordAbsentNames(String parentPath, List<String> names) {
    if (options.columns().isEmpty()) {
      return;
    }
    List<String> paths = names.stream().map(name -> appendName(parentPath, name)).toList();
    List<String> absentNames =
        ColumnNames.listStatedNames(options)
            .filter(stated -> parentPath.isEmpty() || hasPath(Stream.of(stated), parentPath))
            .filter(stated -> paths.stream().noneMatch(path -> hasPath(Stream.of(stated), path)))
            .toList();
    if (!absentNames.isEmpty()) {
      List<String> omittedPaths = paths.stream().filter(path -> !isKnown(path)).toList();
      absentNames.forEach(absentName -> addOmittedPaths(absentName, omittedPaths));
    }
  }

  private void addOmittedPaths(String absentName, Collection<String> paths) {
    if (!paths.isEmpty()) {
      omittedPathsByAbsentName.computeIfAbsent(absentName, _ -> new TreeSet<>()).addAll(paths);
    }
  }

  private String resolveName(
      Schema record, String parentPath, String name, List<String> usedNames) {
    String path = appendName(parentPath, name);
    List<String> equivalentPaths = listEquivalentPaths(path);
    List<String> knownPaths =
        equivalentPaths.size() == 1
            ? List.of()
            : equivalentPaths.stream().filter(this::isKnown).toList();
    checkSingleColumn(knownPaths);
    if (knownPaths.isEmpty()) {
      return name;
    }
    String otherPath = knownPaths.getFirst();
    checkOmittedPaths(otherPath, equivalentPaths);
    if (otherPath.equals(path)) {
      return name;
    }
    String otherName = otherPath.substring(path.length() - name.length());
    // A record that has a field under its newer name does not need the former one.
    if (record.getField(otherName) != null
        && isRenamedTo(path, otherPath)
        && !isRenamedTo(otherPath, path)) {
      return name;
    }
    if (usedNames.contains(otherName)) {
      throw new FencelineException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s: field '%s' continues '%s' by an alias, but another field has that name too. Use a new dataset, or name '%2$s' in --type to give it a new column and let the other field continue '%3$s'"
              .formatted(recordName, path, otherPath));
    }
    notes.add("Field '%s' is read as '%s', because of an alias".formatted(path, otherPath));
    return otherName;
  }

  /** Tells whether a chain of aliases leads from {@code formerPath} to {@code newerPath}. */
  private boolean isRenamedTo(String formerPath, String newerPath) {
    return Stream.iterate(pathsByAlias.get(formerPath), Objects::nonNull, pathsByAlias::get)
        .limit(pathsByAlias.size())
        .anyMatch(newerPath::equals);
  }

  /** Refuses a field whose values the stored records have lost under another of its names. */
  private void checkOmittedPaths(String knownPath, List<String> equivalentPaths) {
    List<String> omittedPaths =
        omittedPathsByAbsentName.entrySet().stream()
            .filter(entry -> hasPath(Stream.of(entry.getKey()), knownPath))
            .flatMap(entry -> entry.getValue().stream())
            .toList();
    for (String path : equivalentPaths) {
      if (omittedPaths.contains(path) && !isKnown(path)) {
        String columnName = getColumnName(knownPath);
        throw new FencelineException(
            ErrorCode.SCHEMA_MISMATCH,
            "%s: an alias makes '%s' another name of field '%s', but --columns has left '%2$s' out of stored records, which so lack its values. Read the topic into a new dataset with '%s' in place of '%s', or continue without those values by naming '%4$s' in both --columns and --type"
                .formatted(
                    recordName,
                    path,
                    knownPath,
                    path + columnName.substring(Math.min(knownPath.length(), columnName.length())),
                    columnName));
      }
    }
  }

  /** Refuses names of one field that have several columns or roles, unless --type has one. */
  private void checkSingleColumn(List<String> knownPaths) {
    if (knownPaths.stream().map(ColumnNames::normalizeName).distinct().count() > 1
        && knownPaths.stream()
            .noneMatch(path -> hasPath(options.types().keySet().stream(), path))) {
      throw new FencelineException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s: aliases make %s names of one field, but each has its own column or role, so the field's values would be divided between them. Read the topic into a new dataset with only the oldest of them in --columns, or name '%s' in --type to keep them apart"
              .formatted(recordName, knownPaths, getColumnName(knownPaths.getFirst())));
    }
  }

  /** Returns {@code path}, or for a nested record the first selected column inside it. */
  private String getColumnName(String path) {
    return options.columns().stream()
        .filter(name -> hasPath(Stream.of(name), path))
        .findFirst()
        .orElse(path);
  }

  /** Returns the paths that aliases connect with {@code path}, the nearest first. */
  private List<String> listEquivalentPaths(String path) {
    List<String> paths = new ArrayList<>(List.of(path));
    for (int index = 0; index < paths.size(); index++) {
      String current = paths.get(index);
      pathsByAlias.forEach((alias, fieldPath) -> {
        String other = alias.equals(current) ? fieldPath : fieldPath.equals(current) ? alias : null;
        if (other != null && !paths.contains(other)) {
          paths.add(other);
        }
      });
    }
    return paths;
  }

  /** Tells whether the options or the dataset name {@code path}, or a field inside it. */
  private boolean isKnown(String path) {
    Stream<String> defaultNames =
        Stream.of(
            options.key().isEmpty() ? ReadOptions.KEY : "",
            options.getEventTimeName(),
            requireNonNullElse(options.recordId(), ReadOptions.RECORD_ID),
            requireNonNullElse(options.deleted(), ReadOptions.DELETED));
    List<String> columnNames =
        options.columns().isEmpty()
            ? datasetSchema.columns().stream().map(column -> column.name()).toList()
            : List.of();
    return hasPath(Stream.concat(ColumnNames.listStatedNames(options), defaultNames), path)
        || hasPath(columnNames.stream(), ColumnNames.toValueName(path))
        || hasPath(columnNames.stream(), path);
  }

  private static boolean hasPath(Stream<String> names, String path) {
    String normalizedPath = ColumnNames.normalizeName(path);
    String prefix = ColumnNames.normalizeName(path + ".");
    return names
        .map(ColumnNames::normalizeName)
        .anyMatch(name -> name.equals(normalizedPath) || name.startsWith(prefix));
  }
}
