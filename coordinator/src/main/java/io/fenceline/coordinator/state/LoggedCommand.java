package io.fenceline.coordinator.state;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One command of a log entry. The commands of an entry are applied, and rejected, one by one.
 *
 * @param command the state machine's command, or null for the start of a token epoch
 */
public record LoggedCommand<C>(LogTime time, @Nullable C command) {
  /** An entry of this version is one command, and also the form of each command in a batch. */
  private static final byte COMMAND_FORMAT_VERSION = 1;

  private static final int HEADER_BYTE_COUNT = 1 + 2 * Long.BYTES;

  public byte[] encode() {
    byte[] body = command == null ? new byte[0] : StateCodec.encode(command);
    return ByteBuffer.allocate(HEADER_BYTE_COUNT + body.length)
        .put(COMMAND_FORMAT_VERSION)
        .putLong(time.elapsedNanos())
        .putLong(time.wallNanos())
        .put(body)
        .array();
  }

  /** Consumes the remaining bytes of {@code buffer}. */
  public static <C> LoggedCommand<C> decode(ByteBuffer buffer, Class<C> commandType) {
    byte formatVersion = buffer.get();
    if (formatVersion != COMMAND_FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "A log entry has format_version=%d; this release cannot read it"
              .formatted(formatVersion));
    }
    var time = new LogTime(buffer.getLong(), buffer.getLong());
    byte[] body = new byte[buffer.remaining()];
    buffer.get(body);
    return new LoggedCommand<>(
        time, body.length == 0 ? null : StateCodec.decode(body, commandType));
  }
}
