package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;

/** Refuses the values that a data frame keeps in a file's metadata. Thread-safe. */
final class FrameMetadata {
  private static final String PERIOD_TYPE = "pandas.period";

  private FrameMetadata() {}

  /** pandas writes no column for an index of evenly spaced integers. */
  static void checkIndex(SourceFile file, Map<String, String> metadata, List<String> columnNames) {
    String json = metadata.get("pandas");
    if (json == null || !ColumnNames.findMatches(columnNames, ReadOptions.RECORD_ID).isEmpty()) {
      return;
    }
    for (JsonNode index :
        Codec.getJsonMapper()
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .readTree(json)
            .path("index_columns")) {
      if (ColumnNames.normalizeName(index.path("name").asString(""))
          .equals(ReadOptions.RECORD_ID)) {
        throw file.createError(
            "pandas wrote the index 'record_id' as a range, without a column. Call reset_index() before writing the file");
      }
    }
  }

  /** A period is stored as its ordinal, and an integer of 128 bits as bytes. */
  static void checkField(SourceFile file, Field field) {
    if (PERIOD_TYPE.equals(field.getMetadata().get("ARROW:extension:name"))) {
      throw FormatReader.createTypeError(file, field.getName(), PERIOD_TYPE);
    }
    if (field.getType() instanceof ArrowType.Int type && type.getBitWidth() > Long.SIZE) {
      throw FormatReader.createTypeError(file, field.getName(), type);
    }
  }
}
