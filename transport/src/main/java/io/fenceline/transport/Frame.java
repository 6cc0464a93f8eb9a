package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.transport.codec.CompactCodec;
import io.fenceline.transport.codec.CompactReader;
import io.fenceline.transport.codec.CompactWriter;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One message on a connection, as specified in docs/formats/rpc.md.
 *
 * @param type a request's simple name, or one of the constants
 */
record Frame(long callId, String type, byte[] body, List<Payload> payloads) {
  static final String REPLY = "+";
  static final String FAILURE = "-";
  static final String MEMORY_OFFER = "?";

  /** Says that the caller no longer waits for the reply with this call id. */
  static final String CANCELLATION = "x";

  /** Says that the peer's shared memory is open, and carries the acknowledgement that frees it. */
  static final Frame MEMORY_RECEIPT = new Frame(0, "!", new byte[0], List.of());

  static final int MAX_BYTE_COUNT = 128 << 20;
  private static final int MAX_PAYLOAD_COUNT = 65_535;

  /** Marks the length of a payload that is in shared memory. */
  private static final int SHARED_FLAG = Integer.MIN_VALUE;

  private static final int MAX_GATHERED_BYTE_COUNT = 128 << 10;

  /** Covers the header and one TLS record. */
  private static final int OVERHEAD_BYTE_COUNT = 128;

  /** The body of a {@link #FAILURE} frame. */
  record Failure(ErrorCode errorCode, String message) {
    static final CompactCodec CODEC = CompactCodec.of(Failure.class);
  }

  /** Approves the memory for a frame before it is read. */
  interface Admission {
    void admitFrame(int byteCount) throws IOException;

    default Payload.Reader getPayloadReader(String type) {
      return Payload.Reader.INTO_ARRAY;
    }
  }

  static Frame encode(long callId, String type, Object message, CompactCodec codec) {
    var writer = new CompactWriter();
    codec.writeValue(writer, message);
    List<Payload> payloads = new ArrayList<>();
    writer.getAttachments().forEach(attachment -> payloads.add((Payload) attachment));
    var frame = new Frame(callId, type, writer.toBytes(), payloads);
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

  static Frame readFrom(DataInputStream input, Admission admission, SharedPayloadReceiver receiver)
      throws IOException {
    long callId = input.readLong();
    String type = input.readUTF();
    int[] lengths = new int[1 + input.readUnsignedShort()];
    long byteCount = 0;
    for (int index = 0; index < lengths.length; index++) {
      lengths[index] = input.readInt();
      byteCount += Integer.toUnsignedLong(index == 0 ? lengths[0] : lengths[index] & ~SHARED_FLAG);
    }
    if (byteCount > MAX_BYTE_COUNT) {
      throw new IOException(
          "Frame has %d bytes; the limit is %d".formatted(byteCount, MAX_BYTE_COUNT));
    }
    admission.admitFrame((int) byteCount);
    byte[] body = readBytes(input, lengths[0]);
    List<Payload> payloads = new ArrayList<>();
    var frame = new Frame(callId, type, body, payloads);
    try {
      for (int index = 1; index < lengths.length; index++) {
        Payload.Reader reader = admission.getPayloadReader(type);
        int length = lengths[index] & ~SHARED_FLAG;
        payloads.add(
            length == lengths[index]
                ? reader.readPayload(input, length)
                : receiver.readPayload(input, length, reader));
      }
    } catch (IOException | RuntimeException e) {
      frame.releasePayloads();
      throw e;
    }
    return frame;
  }

  void releasePayloads() {
    payloads.forEach(payload -> payload.getSource().releaseMemory());
  }

  static byte[] readBytes(DataInputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    input.readFully(bytes);
    return bytes;
  }

  /** {@code sharer} returns a payload's copy in shared memory, or null to send its bytes. */
  void writeTo(DataOutputStream output, Function<Payload, SharedMemory.@Nullable Copy> sharer)
      throws IOException {
    output.writeLong(callId);
    output.writeUTF(type);
    output.writeShort(payloads.size());
    output.writeInt(body.length);
    var copies = new SharedMemory.@Nullable Copy[payloads.size()];
    for (int index = 0; index < copies.length; index++) {
      copies[index] = sharer.apply(payloads.get(index));
      output.writeInt(
          payloads.get(index).getByteCount() | (copies[index] == null ? 0 : SHARED_FLAG));
    }
    output.write(body);
    // Each payload above the size of the connection's buffer would cost a system call.
    DataOutputStream payloadOutput =
        copies.length <= 1
            ? output
            : new DataOutputStream(
                new BufferedOutputStream(
                    output, Math.clamp(getByteCount(), 1, MAX_GATHERED_BYTE_COUNT)));
    for (int index = 0; index < copies.length; index++) {
      SharedMemory.Copy copy = copies[index];
      if (copy == null) {
        payloads.get(index).writeTo(payloadOutput);
      } else {
        SharedPayloadSender.writeCopy(copy, payloadOutput);
      }
    }
    if (copies.length > 1) {
      payloadOutput.flush();
    }
  }

  Object decodeBody(CompactCodec codec) {
    return codec.readValue(new CompactReader(body, 0, payloads));
  }

  boolean hasStreamedPayload() {
    return !payloads.isEmpty() && payloads.stream().anyMatch(Payload::isStreamed);
  }

  /** Returns the size by which both ends of a connection count this frame. */
  long estimateWireByteCount() {
    return OVERHEAD_BYTE_COUNT + (long) Integer.BYTES * payloads.size() + getByteCount();
  }

  long getByteCount() {
    long byteCount = body.length;
    for (Payload payload : payloads) {
      byteCount += payload.getByteCount();
    }
    return byteCount;
  }
}
