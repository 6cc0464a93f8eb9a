package io.fenceline.protocol.catalog;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.ByteBuffer;

/** Encodes a record as a version byte and CBOR. See docs/formats/gateway.md. */
public final class VersionedValues {
  private static final byte FORMAT_VERSION = 1;

  private VersionedValues() {}

  public static byte[] encode(Record value) {
    byte[] body = Codec.encode(value);
    return ByteBuffer.allocate(1 + body.length).put(FORMAT_VERSION).put(body).array();
  }

  public static <T extends Record> T decode(byte[] bytes, Class<T> type) {
    int version = bytes.length == 0 ? 0 : bytes[0];
    if (version != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "%s has format version %d; this release reads %d"
              .formatted(type.getSimpleName(), version, FORMAT_VERSION));
    }
    return Codec.getBinaryMapper().readValue(bytes, 1, bytes.length - 1, type);
  }
}
