package io.fenceline.client.results;

import com.google.flatbuffers.FlatBufferBuilder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.RecordBatch;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.arrow.flatbuf.Utf8;

/**
 * The metadata of a result's Arrow IPC stream. It needs no native memory, unlike Arrow's vectors.
 */
public final class ArrowMessages {
  static final int ALIGNMENT = 8;
  private static final int CONTINUATION_MARKER = -1;

  private ArrowMessages() {}

  /** Describes the window end, the as-of time, the key and then the outputs. */
  public static ByteBuffer encodeSchema(List<String> outputNames) {
    var builder = new FlatBufferBuilder();
    int timeType =
        Timestamp.createTimestamp(builder, TimeUnit.NANOSECOND, builder.createString("UTC"));
    int valueType = FloatingPoint.createFloatingPoint(builder, Precision.DOUBLE);
    Utf8.startUtf8(builder);
    int keyType = Utf8.endUtf8(builder);
    List<Integer> fields = new ArrayList<>();
    fields.add(addField(builder, "window_end", Type.Timestamp, timeType));
    fields.add(addField(builder, "as_of", Type.Timestamp, timeType));
    fields.add(addField(builder, "key", Type.Utf8, keyType));
    outputNames.forEach(name -> fields.add(addField(builder, name, Type.FloatingPoint, valueType)));
    int fieldVector =
        Schema.createFieldsVector(builder, fields.stream().mapToInt(Integer::intValue).toArray());
    Schema.startSchema(builder);
    Schema.addFields(builder, fieldVector);
    return finishMessage(builder, MessageHeader.Schema, Schema.endSchema(builder), 0);
  }

  public static ByteBuffer encodeEnd() {
    return allocateMessage(0).clear();
  }

  /** Describes a batch whose buffers follow in order, each padded to {@link #ALIGNMENT}. */
  static ByteBuffer encodeBatchHeader(int rowCount, int[] nullCounts, int[] bufferByteCounts) {
    var builder = new FlatBufferBuilder();
    // A FlatBuffer is built backwards.
    RecordBatch.startNodesVector(builder, nullCounts.length);
    for (int column = nullCounts.length - 1; column >= 0; column--) {
      FieldNode.createFieldNode(builder, rowCount, nullCounts[column]);
    }
    int nodes = builder.endVector();
    long bodyByteCount =
        Arrays.stream(bufferByteCounts).mapToLong(ArrowMessages::alignByteCount).sum();
    long offset = bodyByteCount;
    RecordBatch.startBuffersVector(builder, bufferByteCounts.length);
    for (int index = bufferByteCounts.length - 1; index >= 0; index--) {
      offset -= alignByteCount(bufferByteCounts[index]);
      Buffer.createBuffer(builder, offset, bufferByteCounts[index]);
    }
    int batch = RecordBatch.createRecordBatch(builder, rowCount, nodes, builder.endVector(), 0, 0);
    return finishMessage(builder, MessageHeader.RecordBatch, batch, bodyByteCount);
  }

  static int alignByteCount(int byteCount) {
    return Math.ceilDiv(byteCount, ALIGNMENT) * ALIGNMENT;
  }

  private static int addField(FlatBufferBuilder builder, String name, byte typeTag, int type) {
    int children = Field.createChildrenVector(builder, new int[0]);
    return Field.createField(
        builder, builder.createString(name), true, typeTag, type, 0, children, 0);
  }

  private static ByteBuffer finishMessage(
      FlatBufferBuilder builder, byte headerTag, int header, long bodyByteCount) {
    builder.finish(
        Message.createMessage(builder, MetadataVersion.V5, headerTag, header, bodyByteCount, 0));
    ByteBuffer metadata = builder.dataBuffer();
    return allocateMessage(alignByteCount(metadata.remaining())).put(metadata).clear();
  }

  private static ByteBuffer allocateMessage(int metadataByteCount) {
    return ByteBuffer.allocate(2 * Integer.BYTES + metadataByteCount)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(CONTINUATION_MARKER)
        .putInt(metadataByteCount);
  }
}
