package io.fenceline.coordinator.state;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log entry.
 *
 * @param command the state machine's command, or null for the start of a token epoch
 */
public record LoggedCommand<C>(LogTime time, @Nullable C command) {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTE_COUNT = 1 + 2 * Long.BYTES;

  public byte[] encode() {
    byte[] body = command == null ? new byte[0] : StateCodec.encode(command);
    return ByteBuffer.allocate(HEADER_BYTE_COUNT + body.length)
        .put(FORMAT_VERSION)
        .putLong(time.elapsedNanos())
        .putLong(time.wallNanos())
        .put(body)
        .array();
  }

  /** Consumes the remaining bytes of {@code buffer}. */
  public static <C> LoggedCommand<C> decode(ByteBuffer buffer, Class<C> commandType) {
    byte formatVersion = buffer.get();
    if (formatVersion != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "A log entry has format_version=%d; this release reads %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    var time = new LogTime(buffer.getLong(), buffer.getLong());
    byte[] body = new byte[buffer.remaining()];
    buffer.get(body);
    return new LoggedCommand<>(
        time, body.length == 0 ? null : StateCodec.decode(body, commandType));
  }
}
