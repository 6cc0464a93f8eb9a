package io.fenceline.ingest.mapping;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.SourceChunk;
import io.fenceline.ingest.table.SourceColumn;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes keys and times that are valid, but may not be read as the user intends. */
public final class ColumnNotes {
  /** A time before 2262 that is read with too fine a unit lies this close to the epoch. */
  private static final long MAX_MISSCALED_TIME = Long.MAX_VALUE / 1000;

  private ColumnNotes() {}

  /** Returns the notes that a file's first chunk calls for. */
  public static List<String> listNotes(
      ColumnMapping mapping, SourceChunk chunk, ReadOptions options) {
    return Stream.concat(
            mapping.keyIndexes().stream()
                .map(index -> findKeyNote(ColumnCells.decode(mapping, chunk, index))),
            Stream.of(mapping.eventTimeIndex(), mapping.knownTimeIndex())
                .filter(index -> index >= 0)
                .map(index -> findTimeNote(ColumnCells.decode(mapping, chunk, index), options)))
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

  private static Optional<String> findTimeNote(ColumnCells cells, ReadOptions options) {
    if (cells.column() instanceof SourceColumn.Timestamps timestamps) {
      return timestamps.isLocal() && options.timezone() == null
          ? Optional.of(
              "Column '%s' declares no time zone and was read as UTC".formatted(cells.name()))
          : Optional.empty();
    }
    if (isUtcText(cells.column())
        && options
            .findZone()
            .filter(zone -> !zone.normalized().equals(ZoneOffset.UTC))
            .isPresent()) {
      return Optional.of("Column '%s' was read as UTC, not in --timezone".formatted(cells.name()));
    }
    if (options.timeUnit() == null) {
      return Optional.empty();
    }
    return Math.abs(new TimeConverter(options).convertTimes(cells)[0]) < MAX_MISSCALED_TIME
        ? Optional.of(
            "Column '%s' has times near 1970-01-01; check --time-unit %s"
                .formatted(cells.name(), options.timeUnit()))
        : Optional.empty();
  }

  /** Parquet's INT96 times become such text, although some writers store local times in them. */
  private static boolean isUtcText(SourceColumn column) {
    return column instanceof SourceColumn.Typed && String.valueOf(column.getText(0)).endsWith("Z");
  }
}
