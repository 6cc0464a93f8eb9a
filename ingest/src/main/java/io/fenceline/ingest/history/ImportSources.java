package io.fenceline.ingest.history;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.KnownTimeRule;
import io.fenceline.ingest.mapping.RecordConverter;
import io.fenceline.ingest.mapping.SchemaResolver;
import io.fenceline.ingest.sort.TaskGroup;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The files of one import, with their common schema. Rows are numbered across the files. */
final class ImportSources {
  private record Source(
      SourceFile file,
      ColumnMapping mapping,
      Map<String, Integer> valueIndexesByName,
      KnownTimeRule knownTimeRule) {}

  private final ImportRules rules;
  private final List<Source> sources = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final NavigableMap<Long, Source> sourcesByFirstOrdinal = new TreeMap<>();
  private final Schema schema;

  /** Reads the start of each file. Every known time must be after {@code frontier}. */
  ImportSources(List<SourceFile> files, ImportRules rules, Schema datasetSchema, long frontier) {
    this.rules = rules;
    var resolver = new SchemaResolver(datasetSchema, rules.options());
    for (SourceFile file : files) {
      sources.add(inspectFile(file, resolver, frontier));
      if ((sources.getLast().mapping().recordIdIndex() >= 0) != hasRecordIds()) {
        throw file.createError(
            "only one of this file and %s has a record id column; import them separately"
                .formatted(files.getFirst().name()));
      }
    }
    schema = resolver.buildSchema(ColumnType.FLOAT64);
    if (hasRecordIds() && rules.repeats() != null) {
      notes.add("--repeats has no effect, because the record id column identifies the records");
    }
  }

  Schema getSchema() {
    return schema;
  }

  List<String> getNotes() {
    return List.copyOf(notes);
  }

  boolean hasRecordIds() {
    return sources.getFirst().mapping().recordIdIndex() >= 0;
  }

  /** Converts every row, passing batches to {@code consumer} in parallel. Returns the row count. */
  long readRows(TaskGroup tasks, Consumer<RecordBatch> consumer) {
    long rowCount = 0;
    for (Source source : sources) {
      long firstOrdinal = rowCount;
      sourcesByFirstOrdinal.put(firstOrdinal, source);
      var converter =
          new RecordConverter(
              source.mapping(),
              source.valueIndexesByName(),
              schema,
              source.knownTimeRule(),
              rules.options());
      rowCount +=
          visitChunks(
              source,
              (chunk, firstRow) -> {
                tasks.submitTask(
                    () -> consumer.accept(converter.convertChunk(chunk, firstOrdinal + firstRow)));
                return true;
              });
    }
    tasks.awaitTasks();
    return rowCount;
  }

  /** Names the file and line of a row that {@link #readRows} gave, by reading that file again. */
  String locateRow(long ordinal) {
    Map.Entry<Long, Source> entry = requireNonNull(sourcesByFirstOrdinal.floorEntry(ordinal));
    long row = ordinal - entry.getKey();
    var location = new StringBuilder();
    visitChunks(
        entry.getValue(),
        (chunk, firstRow) -> {
          if (row < firstRow + chunk.rowCount()) {
            location.append(chunk.locator().apply((int) (row - firstRow)));
          }
          return location.isEmpty();
        });
    return location.toString();
  }

  private interface ChunkVisitor {
    /** Returns whether to continue. */
    boolean visitChunk(SourceChunk chunk, long firstRow);
  }

  private long visitChunks(Source source, ChunkVisitor visitor) {
    List<Integer> columnIndexes = source.mapping().listSelectedIndexes();
    long rowCount = 0;
    try (TableReader table = TableReader.open(source.file(), rules.options())) {
      SourceChunk chunk = table.readChunk(columnIndexes);
      while (chunk != null && visitor.visitChunk(chunk, rowCount)) {
        rowCount += chunk.rowCount();
        chunk = table.readChunk(columnIndexes);
      }
    }
    return rowCount;
  }

  private Source inspectFile(SourceFile file, SchemaResolver resolver, long frontier) {
    try (TableReader table = TableReader.open(file, rules.options())) {
      ColumnMapping mapping = ColumnMapping.resolve(table, rules.options());
      KnownTimeRule knownTimeRule = rules.selectKnownTimeRule(file, mapping, frontier);
      var source = new Source(file, mapping, resolver.addFile(file, mapping), knownTimeRule);
      SourceChunk chunk = table.readChunk(mapping.listSelectedIndexes());
      if (chunk != null) {
        addNotes(source, chunk);
      }
      while (chunk != null && !resolver.inferTypes(source.valueIndexesByName(), chunk)) {
        chunk = table.readChunk(mapping.listSelectedIndexes());
      }
      return source;
    }
  }

  private void addNotes(Source source, SourceChunk chunk) {
    ColumnMapping mapping = source.mapping();
    for (int index : List.of(mapping.eventTimeIndex(), mapping.knownTimeIndex())) {
      if (index >= 0
          && rules.options().timezone() == null
          && chunk.decoder().apply(index) instanceof SourceColumn.Timestamps timestamps
          && timestamps.isLocal()) {
        notes.add(
            "Column '%s' declares no time zone and was read as UTC"
                .formatted(mapping.names().get(index)));
      }
    }
    source
        .valueIndexesByName()
        .forEach((name, index) -> {
          if (!name.equals(mapping.names().get(index))) {
            notes.add("Column '%s' is stored as '%s'".formatted(mapping.names().get(index), name));
          }
        });
  }
}
