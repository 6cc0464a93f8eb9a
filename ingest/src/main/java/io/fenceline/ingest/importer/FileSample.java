package io.fenceline.ingest.importer;

import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.mapping.AmbiguousPoints;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.FileTimes;
import io.fenceline.ingest.mapping.KnownMidnightCheck;
import io.fenceline.ingest.mapping.SchemaResolver;
import io.fenceline.ingest.mapping.TimeOfDayCheck;
import io.fenceline.ingest.mapping.TimeSampleChecks;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * What a file's header and first chunk tell.
 *
 * @param typesByIndex the types of the new value columns, if the chunk decides them
 * @param rowCount present if the file has no second chunk
 * @param hasOptionalFields whether a row can omit a column of the file
 * @param undecidedIndexes the columns in which later chunks can have times of day beside dates
 */
record FileSample(
    SourceFile file,
    ColumnMapping mapping,
    FileTimes times,
    Map<Integer, ColumnType> typesByIndex,
    List<String> notes,
    OptionalInt rowCount,
    boolean hasOptionalFields,
    List<Integer> undecidedIndexes,
    KnownMidnightCheck.FileEvidence knownTimeEvidence) {

  /** Does not change {@code resolver}, so files can be read in parallel. */
  static FileSample read(SourceFile file, ImportRules rules, SchemaResolver resolver) {
    try (TableReader table = TableReader.open(file, rules.options())) {
      ColumnMapping mapping = ColumnMapping.resolve(table, rules.options());
      FileTimes times = rules.createFileTimes(file, mapping);
      SourceChunk chunk = table.readChunk(mapping.listSelectedIndexes());
      if (chunk == null) {
        return new FileSample(
            file,
            mapping,
            times,
            Map.of(),
            List.of(),
            OptionalInt.of(0),
            false,
            List.of(),
            KnownMidnightCheck.FileEvidence.NONE);
      }
      List<String> notes =
          new ArrayList<>(TimeSampleChecks.checkChunk(rules.times(), mapping, chunk));
      TimeOfDayCheck.checkUnselectedColumns(rules.times(), file, mapping, chunk);
      notes.addAll(table.listNotes(mapping.listSelectedIndexes()));
      if (table.suggestsDecimalComma()) {
        notes.addAll(AmbiguousPoints.checkColumns(mapping, chunk, resolver, rules.options()));
      }

      SourceChunk secondChunk = table.readChunk(mapping.listSelectedIndexes());
      var pendingChunks = Collections.singleton(secondChunk).iterator();
      Stream<SourceChunk> chunks =
          Stream.iterate(
              chunk,
              Objects::nonNull,
              _ ->
                  pendingChunks.hasNext()
                      ? pendingChunks.next()
                      : table.readChunk(mapping.listSelectedIndexes()));
      return new FileSample(
          file,
          mapping,
          times,
          inferTypes(mapping, chunk, resolver),
          notes,
          secondChunk == null ? OptionalInt.of(chunk.rowCount()) : OptionalInt.empty(),
          chunk.fieldSets() != null,
          secondChunk == null
              ? List.of()
              : TimeOfDayCheck.listUndecidedColumns(rules.times(), mapping, chunk),
          new KnownMidnightCheck(rules.times()).checkFile(file, mapping, times, chunks.iterator()));
    }
  }

  private static Map<Integer, ColumnType> inferTypes(
      ColumnMapping mapping, SourceChunk chunk, SchemaResolver resolver) {
    Map<Integer, ColumnType> types = new HashMap<>();
    for (int index : mapping.valueIndexes()) {
      ColumnType type =
          resolver.hasFixedType(mapping.names().get(index))
              ? null
              : resolver.inferType(mapping, chunk, index);
      if (type != null) {
        types.put(index, type);
      }
    }
    return types;
  }
}
