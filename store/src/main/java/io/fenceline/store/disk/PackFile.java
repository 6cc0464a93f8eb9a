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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An append-only file of blob records, named by a random id and the format's version. */
record PackFile(Path path, long packId) {
  static final String EXTENSION = ".pack1";
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Logger LOGGER = LoggerFactory.getLogger(PackFile.class);
  private static final int SECTOR_BYTE_COUNT = 4_096;

  /** Reads like {@link FileChannel#read(ByteBuffer, long)}. */
  interface PositionalReader {
    int read(ByteBuffer buffer, long position) throws IOException;
  }

  /** The records of a pack. The scan is incomplete if a read failed. */
  record Scan(List<PackRecord> records, boolean isComplete) {}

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
  static void fillBuffer(PositionalReader reader, ByteBuffer buffer, long position)
      throws IOException {
    int readCount = 0;
    while (buffer.hasRemaining() && readCount >= 0) {
      readCount = reader.read(buffer, position + buffer.position());
    }
    buffer.flip();
  }

  FileChannel openForReading() throws IOException {
    return FileChannel.open(path, StandardOpenOption.READ);
  }

  /** Returns the complete records with intact headers, skipping gaps, padding and damage. */
  Scan scanRecords() throws IOException {
    try (FileChannel channel = openForReading()) {
      return scanRecords(channel::read, channel.size());
    }
  }

  Scan scanRecords(PositionalReader reader, long fileSize) {
    List<PackRecord> records = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(RecordHeader.MAX_BYTE_COUNT);
    boolean isComplete = true;
    long offset = 0;
    while (offset < fileSize) {
      boolean isReadable = true;
      try {
        fillBuffer(reader, buffer.clear(), offset);
      } catch (IOException e) {
        LOGGER.warn("Cannot read {} at offset {}: {}", path, offset, e.toString());
        buffer.flip();
        isReadable = false;
        isComplete = false;
      }
      RecordHeader header = RecordHeader.decode(buffer, packId);
      if (header != null) {
        long contentOffset = offset + buffer.position();
        offset = contentOffset + header.byteCount();
        if (offset <= fileSize) {
          records.add(new PackRecord(header, this, contentOffset));
        }
      } else if (GapHeader.decode(buffer, packId) > 0) {
        offset += GapHeader.decode(buffer, packId);
      } else if (isReadable) {
        offset += findNextMarker(buffer);
      } else {
        offset = ((offset + buffer.limit()) / SECTOR_BYTE_COUNT + 1) * SECTOR_BYTE_COUNT;
      }
    }
    return new Scan(records, isComplete);
  }

  private int findNextMarker(ByteBuffer buffer) {
    int index = 1;
    while (index + Long.BYTES <= buffer.limit()
        && buffer.getLong(index) != packId
        && buffer.getLong(index) != ~packId) {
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
