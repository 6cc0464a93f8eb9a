package io.fenceline.ingest.mapping;

import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.util.List;
import java.util.Optional;

/** Describes keys that are valid, but may not be read as the user intends. */
public final class ColumnNotes {
  private ColumnNotes() {}

  /** Returns the notes that a file's first chunk calls for. */
  public static List<String> listNotes(ColumnMapping mapping, SourceChunk chunk) {
    return mapping.keyIndexes().stream()
        .map(index -> findKeyNote(ColumnCells.decode(mapping, chunk, index)))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> findKeyNote(ColumnCells cells) {
    return ValueConverter.spellDecimalsAsFloats(cells).column() instanceof SourceColumn.Typed typed
            && typed.column().type() == ColumnType.FLOAT64
        ? Optional.of(
            "Column '%s' holds floats or decimals, which become keys such as 700.0 and 1.0E7"
                .formatted(cells.name()))
        : Optional.empty();
  }
}
