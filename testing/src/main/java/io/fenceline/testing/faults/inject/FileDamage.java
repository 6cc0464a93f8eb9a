package io.fenceline.testing.faults.inject;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;

/** What a faulty disk or file system can do to one file. */
public enum FileDamage {
  FLIPPED_BIT,
  TRUNCATION,
  DELETION;

  /** Does nothing if the node that owns {@code file} has just emptied or deleted it. */
  public void damageFile(Path file, SplittableRandom random) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      long position = random.nextLong(Math.max(1, channel.size()));
      switch (this) {
        case FLIPPED_BIT -> flipBit(channel, position, random.nextInt(Byte.SIZE));
        case TRUNCATION -> channel.truncate(position);
        case DELETION -> Files.delete(file);
      }
    } catch (NoSuchFileException _) {
      // The node has deleted the file.
    }
  }

  private static void flipBit(FileChannel channel, long position, int bitIndex) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    if (channel.read(buffer, position) == 1) {
      channel.write(buffer.put(0, (byte) (buffer.get(0) ^ (1 << bitIndex))).rewind(), position);
    }
  }
}
