package io.fenceline.ingest.table;

import com.google.flatbuffers.Table;
import java.io.IOException;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Union;
import org.apache.arrow.vector.types.pojo.ArrowType;

/**
 * Prepares a serialized schema for the library, which refuses a whole file for one decimal column
 * of 32 or 64 bits, and trusts the stated depth and lengths. Thread-safe.
 *
 * <p>Such a decimal has the same buffers as one of 128 bits. It is rewritten as one with precision
 * 0, so that it can be skipped but is never decoded.
 */
final class ArrowSchemas {
  private static final int MAX_DEPTH = 64;
  private static final int MAX_FIELD_COUNT = 1 << 16;
  private static final int MAX_UNION_TYPE_COUNT = 128;

  private ArrowSchemas() {}

  static void prepareSchema(Schema schema) throws IOException {
    int fieldCount = 0;
    for (int index = 0; index < schema.fieldsLength(); index++) {
      fieldCount = prepareField(schema.fields(index), 1, fieldCount);
    }
  }

  static boolean isNarrowDecimal(ArrowType type) {
    return type instanceof ArrowType.Decimal decimal && decimal.getPrecision() == 0;
  }

  /** Returns {@code fieldCount} plus the number of fields in the tree of {@code field}. */
  private static int prepareField(Field field, int depth, int fieldCount) throws IOException {
    if (depth > MAX_DEPTH || fieldCount >= MAX_FIELD_COUNT) {
      throw new IOException(
          "the schema has more than %d levels or %d fields".formatted(MAX_DEPTH, MAX_FIELD_COUNT));
    }
    if (field.typeType() == Type.Decimal && field.dictionary() == null) {
      var decimal = new DecimalTable();
      field.type(decimal);
      decimal.widenIfNarrow();
    }
    if (field.typeType() == Type.Union) {
      var union = new Union();
      field.type(union);
      if (union.typeIdsLength() > MAX_UNION_TYPE_COUNT) {
        throw new IOException("a union has %d types".formatted(union.typeIdsLength()));
      }
    }
    int totalCount = fieldCount + 1;
    for (int index = 0; index < field.childrenLength(); index++) {
      totalCount = prepareField(field.children(index), depth + 1, totalCount);
    }
    return totalCount;
  }

  /** The table Decimal of the format's Schema.fbs, whose generated class has no mutators. */
  private static final class DecimalTable extends Table {
    private static final int PRECISION_SLOT = 4;
    private static final int BIT_WIDTH_SLOT = 8;
    private static final int DEFAULT_BIT_WIDTH = 128;

    void widenIfNarrow() {
      int precisionOffset = __offset(PRECISION_SLOT);
      int widthOffset = __offset(BIT_WIDTH_SLOT);
      if (precisionOffset != 0
          && widthOffset != 0
          && bb.getInt(bb_pos + widthOffset) < DEFAULT_BIT_WIDTH) {
        bb.putInt(bb_pos + widthOffset, DEFAULT_BIT_WIDTH);
        bb.putInt(bb_pos + precisionOffset, 0);
      }
    }
  }
}
