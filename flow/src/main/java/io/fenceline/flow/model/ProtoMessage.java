package io.fenceline.flow.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A Protocol Buffers message, whose fields are read by their numbers. */
record ProtoMessage(UnknownFieldSet fields) {
  private static final String DAMAGE = "the ONNX file is damaged or incomplete: ";

  static ProtoMessage parse(ByteString bytes) {
    try {
      CodedInputStream input = bytes.newCodedInput();
      input.enableAliasing(true);
      return new ProtoMessage(UnknownFieldSet.parseFrom(input));
    } catch (IOException e) {
      throw new IllegalArgumentException(DAMAGE + e.getMessage(), e);
    }
  }

  boolean hasField(int number) {
    return fields.hasField(number);
  }

  /** Returns empty bytes for an absent field. */
  ByteString getBytes(int number) {
    List<ByteString> values = listBytes(number);
    return values.isEmpty() ? ByteString.EMPTY : values.getLast();
  }

  String getText(int number) {
    return getBytes(number).toStringUtf8();
  }

  List<String> listTexts(int number) {
    return listBytes(number).stream().map(ByteString::toStringUtf8).toList();
  }

  ProtoMessage getMessage(int number) {
    return parse(getBytes(number));
  }

  List<ProtoMessage> listMessages(int number, int maxCount) {
    ModelFile.checkLimit(listBytes(number).size(), maxCount, "elements in one list");
    return listBytes(number).stream().map(ProtoMessage::parse).toList();
  }

  /** Returns 0 for an absent field. */
  long getInteger(int number) {
    List<Long> values = fields.getField(number).getVarintList();
    return values.isEmpty() ? 0 : values.getLast();
  }

  /** Reads a repeated field, packed or not. */
  long[] listIntegers(int number) {
    var values = new LongArrayList(fields.getField(number).getVarintList());
    CodedInputStream packed = joinPacked(number).newCodedInput();
    try {
      while (!packed.isAtEnd()) {
        values.add(packed.readInt64());
      }
    } catch (IOException e) {
      throw new IllegalArgumentException(DAMAGE + e.getMessage(), e);
    }
    return values.toLongArray();
  }

  /** Reads a repeated field, packed or not, or bytes of little-endian numbers. */
  double[] listFloats(int number) {
    ByteBuffer packed = wrapPacked(number);
    return DoubleStream.concat(
            fields.getField(number).getFixed32List().stream().mapToDouble(Float::intBitsToFloat),
            IntStream.range(0, packed.limit() / Float.BYTES)
                .mapToDouble(index -> packed.getFloat(index * Float.BYTES)))
        .toArray();
  }

  /** As {@link #listFloats}, for the bits of 64-bit numbers. */
  LongStream streamWords(int number) {
    ByteBuffer packed = wrapPacked(number);
    return LongStream.concat(
        fields.getField(number).getFixed64List().stream().mapToLong(Long::longValue),
        IntStream.range(0, packed.limit() / Long.BYTES)
            .mapToLong(index -> packed.getLong(index * Long.BYTES)));
  }

  private ByteBuffer wrapPacked(int number) {
    return joinPacked(number).asReadOnlyByteBuffer().slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  private ByteString joinPacked(int number) {
    return ByteString.copyFrom(listBytes(number));
  }

  private List<ByteString> listBytes(int number) {
    return fields.getField(number).getLengthDelimitedList();
  }
}
