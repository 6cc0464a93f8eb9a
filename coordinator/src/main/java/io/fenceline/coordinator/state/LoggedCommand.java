package io.fenceline.coordinator.state;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * One command of a log entry. The commands of an entry are applied, and rejected, one by one.
 *
 * @param command the state machine's command, or null for the start of a token epoch
 */
public record LoggedCommand<C>(LogTime time, @Nullable C command) {
  /** An entry of this version is one command, and also the form of each command in a batch. */
  private static final byte COMMAND_FORMAT_VERSION = 1;

  private static final byte BATCH_FORMAT_VERSION = 2;
  private static final byte COMPRESSED_FORMAT_VERSION = 3;
  private static final int HEADER_BYTE_COUNT = 1 + 2 * Long.BYTES;

  /** Commands repeat each other's names. Fewer than this mean that the disk is not the limit. */
  private static final int MIN_COMPRESSED_COMMAND_COUNT = 4;

  private static final LZ4CompressorWithLength COMPRESSOR =
      new LZ4CompressorWithLength(LZ4Factory.safeInstance().fastCompressor());
  private static final LZ4DecompressorWithLength DECOMPRESSOR =
      new LZ4DecompressorWithLength(LZ4Factory.safeInstance().safeDecompressor());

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
          "A log entry has format_version=%d; this release reads %d to %d"
              .formatted(formatVersion, COMMAND_FORMAT_VERSION, COMPRESSED_FORMAT_VERSION));
    }
    var time = new LogTime(buffer.getLong(), buffer.getLong());
    byte[] body = new byte[buffer.remaining()];
    buffer.get(body);
    return new LoggedCommand<>(
        time, body.length == 0 ? null : StateCodec.decode(body, commandType));
  }

  /** Returns the data of an entry that holds {@code commands}, each from {@link #encode}. */
  public static ByteBuffer joinEntry(List<byte[]> commands) {
    int byteCount = 1;
    for (byte[] command : commands) {
      byteCount += Integer.BYTES + command.length;
    }
    ByteBuffer entry = ByteBuffer.allocate(byteCount).put(BATCH_FORMAT_VERSION);
    commands.forEach(command -> entry.putInt(command.length).put(command));
    return commands.size() < MIN_COMPRESSED_COMMAND_COUNT
        ? entry.flip()
        : compressEntry(entry.array());
  }

  /** Consumes an entry's data, and returns its commands. */
  public static <C> List<LoggedCommand<C>> decodeEntry(ByteBuffer entry, Class<C> commandType) {
    if (entry.get(entry.position()) == COMPRESSED_FORMAT_VERSION) {
      return decodeEntry(decompressEntry(entry), commandType);
    }
    if (entry.get(entry.position()) != BATCH_FORMAT_VERSION) {
      return List.of(decode(entry, commandType));
    }
    entry.get();
    List<LoggedCommand<C>> commands = new ArrayList<>();
    while (entry.hasRemaining()) {
      int byteCount = entry.getInt();
      commands.add(decode(entry.slice(entry.position(), byteCount), commandType));
      entry.position(entry.position() + byteCount);
    }
    return commands;
  }

  private static ByteBuffer compressEntry(byte[] entry) {
    byte[] block = COMPRESSOR.compress(entry);
    return ByteBuffer.allocate(1 + block.length).put(COMPRESSED_FORMAT_VERSION).put(block).flip();
  }

  private static ByteBuffer decompressEntry(ByteBuffer entry) {
    entry.get();
    byte[] block = new byte[entry.remaining()];
    entry.get(block);
    return ByteBuffer.wrap(DECOMPRESSOR.decompress(block));
  }
}
