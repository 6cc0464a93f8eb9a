package io.fenceline.raft.state;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.FeatureLevel;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One command of a log entry. The commands of an entry are applied, and rejected, one by one.
 *
 * @param command the state machine's command, or null for the start of a token epoch, branch or
 *     term
 * @param hasSoleVoter null except for the start of a {@link Lineage} branch
 * @param isTermStart whether it only starts a term of the {@link TermTable}
 */
public record LoggedCommand<C>(
    LogTime time, @Nullable C command, @Nullable Boolean hasSoleVoter, boolean isTermStart) {
  /** A command without a policy. It is also the form of an entry of format version 1. */
  private static final byte UNLOGGED_POLICY_VERSION = 1;

  private static final byte COMMAND_FORMAT_VERSION = 4;
  private static final byte TERM_START = 2;
  private static final int HEADER_BYTE_COUNT = 1 + 2 * Long.BYTES + Short.BYTES;

  public LoggedCommand(LogTime time, @Nullable C command) {
    this(time, command, null, false);
  }

  public byte[] encode() {
    byte[] policy = StateCodec.encode(time.policy());
    byte[] body = encodeBody();
    return ByteBuffer.allocate(HEADER_BYTE_COUNT + policy.length + body.length)
        .put(COMMAND_FORMAT_VERSION)
        .putLong(time.elapsedNanos())
        .putLong(time.wallNanos())
        .putShort((short) policy.length)
        .put(policy)
        .put(body)
        .array();
  }

  /** Consumes the remaining bytes of {@code buffer}. */
  public static <C> LoggedCommand<C> decode(ByteBuffer buffer, Class<C> commandType) {
    byte formatVersion = buffer.get();
    if (formatVersion != COMMAND_FORMAT_VERSION && formatVersion != UNLOGGED_POLICY_VERSION) {
      throw createUnsupportedError("format_version", formatVersion);
    }
    var time =
        new LogTime(
            buffer.getLong(),
            buffer.getLong(),
            formatVersion == COMMAND_FORMAT_VERSION ? readPolicy(buffer) : LogPolicy.RELEASE_0_3);
    byte[] body = readBytes(buffer, buffer.remaining());
    if (body.length == 1 && (body[0] == 0 || body[0] == 1)) {
      return new LoggedCommand<>(time, null, body[0] == 1, false);
    }
    if (body.length == 1 && body[0] == TERM_START) {
      return new LoggedCommand<>(time, null, null, true);
    }
    return new LoggedCommand<>(
        time, body.length == 0 ? null : StateCodec.decode(body, commandType));
  }

  private byte[] encodeBody() {
    if (isTermStart) {
      return new byte[] {TERM_START};
    }
    if (hasSoleVoter != null) {
      return new byte[] {(byte) (hasSoleVoter ? 1 : 0)};
    }
    return command == null ? new byte[0] : StateCodec.encode(command);
  }

  private static LogPolicy readPolicy(ByteBuffer buffer) {
    LogPolicy policy = StateCodec.decode(readBytes(buffer, buffer.getShort()), LogPolicy.class);
    if (policy.featureLevel() > FeatureLevel.CURRENT) {
      throw createUnsupportedError("feature_level", policy.featureLevel());
    }
    return policy;
  }

  private static byte[] readBytes(ByteBuffer buffer, int byteCount) {
    byte[] bytes = new byte[byteCount];
    buffer.get(bytes);
    return bytes;
  }

  private static FencelineException createUnsupportedError(String name, int value) {
    return new FencelineException(
        ErrorCode.UNSUPPORTED_FORMAT,
        "A log entry has %s=%d, which this release cannot apply. Start the release that wrote it"
            .formatted(name, value));
  }
}
