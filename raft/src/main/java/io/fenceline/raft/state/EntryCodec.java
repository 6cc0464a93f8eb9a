package io.fenceline.raft.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4CompressorWithLength;
import net.jpountz.lz4.LZ4DecompressorWithLength;
import net.jpountz.lz4.LZ4Factory;

/** The data of a log entry, as specified in docs/formats/coordinator.md. Thread-safe. */
public final class EntryCodec {
  private static final byte BATCH_FORMAT_VERSION = 2;
  private static final byte COMPRESSED_FORMAT_VERSION = 3;

  /** Compression removes the names that commands repeat, so it gains little for fewer. */
  private static final int MIN_COMPRESSED_COMMAND_COUNT = 4;

  private static final LZ4CompressorWithLength COMPRESSOR =
      new LZ4CompressorWithLength(LZ4Factory.safeInstance().fastCompressor());
  private static final LZ4DecompressorWithLength DECOMPRESSOR =
      new LZ4DecompressorWithLength(LZ4Factory.safeInstance().safeDecompressor());

  private EntryCodec() {}

  /**
   * Returns the data of an entry that holds {@code commands}, each an encoded {@link
   * LoggedCommand}.
   */
  public static ByteBuffer encodeEntry(List<byte[]> commands) {
    int byteCount = 1;
    for (byte[] command : commands) {
      byteCount += Integer.BYTES + command.length;
    }
    ByteBuffer batch = ByteBuffer.allocate(byteCount).put(BATCH_FORMAT_VERSION);
    commands.forEach(command -> batch.putInt(command.length).put(command));
    if (commands.size() < MIN_COMPRESSED_COMMAND_COUNT) {
      return batch.flip();
    }
    byte[] block = COMPRESSOR.compress(batch.array());
    return ByteBuffer.allocate(1 + block.length).put(COMPRESSED_FORMAT_VERSION).put(block).flip();
  }

  /** Consumes an entry's data, and returns its commands. */
  public static <C> List<LoggedCommand<C>> decodeEntry(ByteBuffer entry, Class<C> commandType) {
    return switch (entry.get(entry.position())) {
      case COMPRESSED_FORMAT_VERSION -> decodeBatch(decompressBatch(entry), commandType);
      case BATCH_FORMAT_VERSION -> decodeBatch(entry, commandType);
      default -> List.of(LoggedCommand.decode(entry, commandType));
    };
  }

  private static ByteBuffer decompressBatch(ByteBuffer entry) {
    entry.get();
    byte[] block = new byte[entry.remaining()];
    entry.get(block);
    return ByteBuffer.wrap(DECOMPRESSOR.decompress(block));
  }

  private static <C> List<LoggedCommand<C>> decodeBatch(ByteBuffer batch, Class<C> commandType) {
    batch.get();
    List<LoggedCommand<C>> commands = new ArrayList<>();
    while (batch.hasRemaining()) {
      int byteCount = batch.getInt();
      commands.add(LoggedCommand.decode(batch.slice(batch.position(), byteCount), commandType));
      batch.position(batch.position() + byteCount);
    }
    return commands;
  }
}
