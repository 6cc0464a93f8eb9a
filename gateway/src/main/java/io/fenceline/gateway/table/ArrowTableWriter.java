package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** Writes the Arrow IPC streaming format, uncompressed. */
final class ArrowTableWriter implements TableWriter {
  private final BufferAllocator allocator = new RootAllocator();
  private final VectorSchemaRoot vectors;
  private final ArrowStreamWriter writer;

  ArrowTableWriter(List<TableColumn> columns, OutputStream output) throws IOException {
    var schema =
        new Schema(
            columns.stream()
                .map(column -> Field.nullable(column.name(), toArrowType(column.kind())))
                .toList());
    vectors = VectorSchemaRoot.create(schema, allocator);
    writer = new ArrowStreamWriter(vectors, null, output);
    writer.start();
  }

  @Override
  public void writeBatch(TableBatch batch) throws IOException {
    for (int index = 0; index < batch.columns().size(); index++) {
      ValueColumn cells = batch.columns().get(index);
      switch (cells.type()) {
        case FLOAT64, INT64 ->
            copyWords(cells, batch.rowCount(), (BaseFixedWidthVector) vectors.getVector(index));
        case BOOLEAN -> copyBooleans(cells, batch.rowCount(), (BitVector) vectors.getVector(index));
        case STRING ->
            copyStrings(cells, batch.rowCount(), (VarCharVector) vectors.getVector(index));
      }
    }
    vectors.setRowCount(batch.rowCount());
    writer.writeBatch();
  }

  @Override
  public void finishTable() throws IOException {
    writer.end();
  }

  @Override
  public void close() {
    vectors.close();
    allocator.close();
  }

  private static void copyWords(ValueColumn cells, int rowCount, BaseFixedWidthVector vector) {
    if (vector.getValueCapacity() < rowCount) {
      vector.allocateNew(rowCount);
    }
    vector
        .getDataBuffer()
        .nioBuffer(0, rowCount * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(cells.values(), 0, rowCount);
    vector.getValidityBuffer().setBytes(0, encodeValidity(cells, rowCount));
  }

  private static byte[] encodeValidity(ValueColumn cells, int rowCount) {
    byte[] validity = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
    Arrays.fill(validity, (byte) -1);
    boolean[] nulls = cells.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      validity[row / Byte.SIZE] ^= (byte) ((nulls[row] ? 1 : 0) << (row % Byte.SIZE));
    }
    return validity;
  }

  private static void copyBooleans(ValueColumn cells, int rowCount, BitVector vector) {
    for (int row = 0; row < rowCount; row++) {
      vector.setSafe(row, cells.isNull(row) ? 0 : 1, (int) cells.values()[row]);
    }
  }

  private static void copyStrings(ValueColumn cells, int rowCount, VarCharVector vector) {
    int[] offsets = new int[rowCount + 1];
    var bytes = new FastByteArrayOutputStream(Long.BYTES * rowCount);
    byte[][] encodedDictionary = new byte[cells.dictionary().length][];
    for (int row = 0; row < rowCount; row++) {
      if (!cells.isNull(row)) {
        int code = (int) cells.values()[row];
        if (encodedDictionary[code] == null) {
          encodedDictionary[code] = cells.dictionary()[code].getBytes(UTF_8);
        }
        bytes.write(encodedDictionary[code], 0, encodedDictionary[code].length);
      }
      offsets[row + 1] = bytes.length;
    }
    if (vector.getValueCapacity() <= rowCount || vector.getByteCapacity() < bytes.length) {
      vector.allocateNew(bytes.length, rowCount + 1);
    }
    vector
        .getOffsetBuffer()
        .nioBuffer(0, offsets.length * Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asIntBuffer()
        .put(offsets);
    vector.getDataBuffer().setBytes(0, bytes.array, 0, bytes.length);
    vector.getValidityBuffer().setBytes(0, encodeValidity(cells, rowCount));
    vector.setLastSet(rowCount - 1);
  }

  private static ArrowType toArrowType(TableColumn.Kind kind) {
    return switch (kind) {
      case TIMESTAMP -> new ArrowType.Timestamp(TimeUnit.NANOSECOND, "UTC");
      case FLOAT64 -> new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
      case INT64 -> new ArrowType.Int(Long.SIZE, true);
      case BOOLEAN -> ArrowType.Bool.INSTANCE;
      case STRING -> ArrowType.Utf8.INSTANCE;
    };
  }
}
