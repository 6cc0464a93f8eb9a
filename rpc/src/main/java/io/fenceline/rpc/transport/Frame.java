package io.fenceline.rpc.transport;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JavaType;

/**
 * One message on a connection, as specified in docs/formats/rpc.md.
 *
 * @param type a request's simple name, {@link #REPLY} or {@link #FAILURE}
 */
record Frame(long callId, String type, byte[] body, List<Payload> payloads) {
  static final String REPLY = "+";
  static final String FAILURE = "-";
  static final int MAX_BYTE_COUNT = 128 << 20;
  private static final int MAX_PAYLOAD_COUNT = 65_535;

  /** The body of a {@link #FAILURE} frame. */
  record Failure(ErrorCode errorCode, String message) {}

  /** Approves the memory for a frame before it is read. */
  interface Admission {
    void admitFrame(int byteCount) throws IOException;
  }

  static Frame encode(long callId, String type, Object message) {
    var attachments = new Payload.Attachments(new ArrayList<>());
    byte[] body =
        Codec.getBinaryMapper()
            .writer()
            .withAttribute(Payload.Attachments.class, attachments)
            .writeValueAsBytes(message);
    var frame = new Frame(callId, type, body, attachments.payloads());
    if (frame.getByteCount() > MAX_BYTE_COUNT || frame.payloads.size() > MAX_PAYLOAD_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Message %s has %d bytes in %d payloads; the limits are %d and %d"
              .formatted(
                  message.getClass().getSimpleName(),
                  frame.getByteCount(),
                  frame.payloads.size(),
                  MAX_BYTE_COUNT,
                  MAX_PAYLOAD_COUNT));
    }
    return frame;
  }

  static Frame readFrom(DataInputStream input, Admission admission) throws IOException {
    long callId = input.readLong();
    String type = input.readUTF();
    int[] lengths = new int[1 + input.readUnsignedShort()];
    long byteCount = 0;
    for (int index = 0; index < lengths.length; index++) {
      lengths[index] = input.readInt();
      byteCount += Integer.toUnsignedLong(lengths[index]);
    }
    if (byteCount > MAX_BYTE_COUNT) {
      throw new IOException(
          "Frame has %d bytes; the limit is %d".formatted(byteCount, MAX_BYTE_COUNT));
    }
    admission.admitFrame((int) byteCount);
    byte[] body = readBytes(input, lengths[0]);
    List<Payload> payloads = new ArrayList<>();
    for (int index = 1; index < lengths.length; index++) {
      payloads.add(Payload.of(readBytes(input, lengths[index])));
    }
    return new Frame(callId, type, body, payloads);
  }

  static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  void writeTo(DataOutputStream output) throws IOException {
    output.writeLong(callId);
    output.writeUTF(type);
    output.writeShort(payloads.size());
    output.writeInt(body.length);
    for (Payload payload : payloads) {
      output.writeInt(payload.getByteCount());
    }
    output.write(body);
    for (Payload payload : payloads) {
      payload.writeTo(output);
    }
  }

  Object decodeBody(JavaType messageType) {
    return Codec.getBinaryMapper()
        .readerFor(messageType)
        .withAttribute(Payload.Attachments.class, new Payload.Attachments(payloads))
        .readValue(body);
  }

  long getByteCount() {
    long byteCount = body.length;
    for (Payload payload : payloads) {
      byteCount += payload.getByteCount();
    }
    return byteCount;
  }
}
