package io.fenceline.gateway.table;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.VectorUnloader;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.apache.arrow.vector.ipc.WriteChannel;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.IpcOption;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.Schema;

/** An uncompressed Arrow IPC stream. One thread at a time may use it. */
final class ArrowStream implements AutoCloseable {
  private final BufferAllocator allocator = new RootAllocator();
  private final List<ArrowBatch> batches = new ArrayList<>();
  private final Schema schema;
  private final WriteChannel channel;

  ArrowStream(List<TableColumn> columns, WritableByteChannel output) throws IOException {
    schema =
        new Schema(
            columns.stream()
                .map(column -> Field.nullable(column.name(), toArrowType(column.kind())))
                .toList());
    channel = new WriteChannel(output);
    MessageSerializer.serialize(channel, schema);
  }

  /** Returns new vectors, which closing the stream frees. */
  ArrowBatch createBatch() {
    batches.add(new ArrowBatch(VectorSchemaRoot.create(schema, allocator)));
    return batches.getLast();
  }

  void writeBatch(ArrowBatch batch, int rowCount) throws IOException {
    batch.vectors().setRowCount(rowCount);
    try (ArrowRecordBatch records = new VectorUnloader(batch.vectors()).getRecordBatch()) {
      MessageSerializer.serialize(channel, records);
    }
  }

  void writeEnd() throws IOException {
    ArrowStreamWriter.writeEndOfStream(channel, IpcOption.DEFAULT);
  }

  @Override
  public void close() {
    batches.forEach(batch -> batch.vectors().close());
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
