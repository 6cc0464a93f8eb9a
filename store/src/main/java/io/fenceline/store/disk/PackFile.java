package io.fenceline.store.disk;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** An append-only file of blob records, named by a random id and the format's version. */
record PackFile(Path path, long packId) {
  private static final String EXTENSION = ".pack1";
  private static final SecureRandom RANDOM = new SecureRandom();

  static PackFile generateName(Path directory) {
    long packId = RANDOM.nextLong();
    return new PackFile(directory.resolve(HexFormat.of().toHexDigits(packId) + EXTENSION), packId);
  }

  static List<PackFile> listPacks(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().matches("\\p{XDigit}{16}\\.pack\\d+"))
          .map(PackFile::parseName)
          .toList();
    }
  }

  /** Reads from {@code position} until {@code buffer} is full or the file ends, and flips it. */
  static void fillBuffer(FileChannel channel, ByteBuffer buffer, long position) throws IOException {
    int readCount = 0;
    while (buffer.hasRemaining() && readCount >= 0) {
      readCount = channel.read(buffer, position + buffer.position());
    }
    buffer.flip();
  }

  FileChannel openForReading() throws IOException {
    return FileChannel.open(path, StandardOpenOption.READ);
  }

  /** Returns the complete records with intact headers, skipping damaged bytes between them. */
  List<PackRecord> scanRecords() throws IOException {
    List<PackRecord> records = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(RecordHeader.MAX_BYTE_COUNT);
    try (FileChannel channel = openForReading()) {
      long fileSize = channel.size();
      long offset = 0;
      while (offset < fileSize) {
        fillBuffer(channel, buffer.clear(), offset);
        RecordHeader header = RecordHeader.decode(buffer, packId);
        if (header == null) {
          offset += findNextMarker(buffer);
          continue;
        }
        long contentOffset = offset + buffer.position();
        offset = contentOffset + header.byteCount();
        if (offset <= fileSize) {
          records.add(new PackRecord(header, this, contentOffset));
        }
      }
    }
    return records;
  }

  private int findNextMarker(ByteBuffer buffer) {
    int index = 1;
    while (index + Long.BYTES <= buffer.limit() && buffer.getLong(index) != packId) {
      index++;
    }
    return index;
  }

  private static PackFile parseName(Path path) {
    String name = path.getFileName().toString();
    if (!name.endsWith(EXTENSION)) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Cannot read %s: this release reads only %s files".formatted(path, EXTENSION));
    }
    return new PackFile(path, HexFormat.fromHexDigitsToLong(name, 0, 16));
  }
}
