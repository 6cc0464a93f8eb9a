package io.fenceline.ingest.table;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.jspecify.annotations.Nullable;

/** Describes the columns whose Arrow type is lost in an import. Thread-safe. */
final class ArrowTypeNotes {
  private ArrowTypeNotes() {}

  static List<String> listNotes(List<Field> fields) {
    return fields.stream().map(ArrowTypeNotes::findNote).flatMap(Optional::stream).toList();
  }

  /**
   * Decodes the Arrow schema in a Parquet file's metadata. The values do not depend on it, so a
   * missing or unreadable one has no fields.
   */
  static List<Field> decodeFields(@Nullable String base64Schema) {
    if (base64Schema == null) {
      return List.of();
    }
    try {
      var input = new ByteArrayInputStream(Base64.getDecoder().decode(base64Schema));
      return BoundedArrowReaders.readSchema(input).getFields();
    } catch (IOException | RuntimeException e) {
      return List.of();
    }
  }

  private static Optional<String> findNote(Field field) {
    return switch (field.getType()) {
      case ArrowType.Duration duration ->
          Optional.of(
              "Column '%s' holds durations, which were read as counts of %ss"
                  .formatted(field.getName(), duration.getUnit().name().toLowerCase(Locale.ROOT)));
      case ArrowType.Binary _,
          ArrowType.LargeBinary _,
          ArrowType.BinaryView _,
          ArrowType.FixedSizeBinary _ ->
          Optional.of(
              "Column '%s' holds bytes, which were read as UTF-8 text".formatted(field.getName()));
      default -> Optional.empty();
    };
  }
}
