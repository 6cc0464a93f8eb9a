package io.fenceline.gateway.table;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * An uncompressed Arrow IPC stream, and the vectors that its batches reuse. A batch overwrites all
 * the buffers of every vector. Not thread-safe.
 */
final class ArrowStream implements AutoCloseable {
  private final BufferAllocator allocator = new RootAllocator();
  private final VectorSchemaRoot vectors;
  private final ArrowStreamWriter writer;

  ArrowStream(List<TableColumn> columns, WritableByteChannel output) throws IOException {
    var schema =
        new Schema(
            columns.stream()
                .map(column -> Field.nullable(column.name(), toArrowType(column.kind())))
                .toList());
    vectors = VectorSchemaRoot.create(schema, allocator);
    writer = new ArrowStreamWriter(vectors, null, output);
    writer.start();
  }

  static ByteBuffer viewBuffer(ArrowBuf buffer) {
    return buffer.nioBuffer(0, Math.toIntExact(buffer.capacity())).order(ByteOrder.LITTLE_ENDIAN);
  }

  BaseFixedWidthVector reserveValues(int columnIndex, int rowCount) {
    var vector = (BaseFixedWidthVector) vectors.getVector(columnIndex);
    if (vector.getValueCapacity() < rowCount) {
      vector.allocateNew(rowCount);
    }
    return vector;
  }

  VarCharVector reserveStrings(int columnIndex, int rowCount, int byteCount) {
    var vector = (VarCharVector) vectors.getVector(columnIndex);
    if (vector.getValueCapacity() <= rowCount || vector.getByteCapacity() < byteCount) {
      vector.allocateNew(byteCount, rowCount + 1);
    }
    vector.setLastSet(rowCount - 1);
    return vector;
  }

  void writeBatch(int rowCount) throws IOException {
    vectors.setRowCount(rowCount);
    writer.writeBatch();
  }

  void writeEnd() throws IOException {
    writer.end();
  }

  @Override
  public void close() {
    vectors.close();
    allocator.close();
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
