package io.fenceline.coordinator.backup;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A file of a backup's blobs: their contents, and then a list of their hashes and sizes. See
 * docs/formats/coordinator.md. A file of format 1 is one blob, named by its hash.
 */
final class BackupPack {
  private static final String SUFFIX = ".pack";
  private static final int ENTRY_BYTE_COUNT = ContentHash.BYTE_COUNT + Integer.BYTES;
  private static final int FOOTER_BYTE_COUNT = 2 * Integer.BYTES;
  private static final int MAX_ENTRY_COUNT = 1 << 17;
  private static final long TARGET_BYTE_COUNT = 256 << 20;

  record Entry(ContentHash hash, long offset, int byteCount) {}

  private BackupPack() {}

  /** Returns no entry for an unfinished or damaged file. */
  static List<Entry> listEntries(Path file) throws IOException {
    String name = file.getFileName().toString();
    long size = Files.size(file);
    if (name.matches("[0-9a-f]{64}") && size <= BlobRef.MAX_BYTE_COUNT) {
      return List.of(new Entry(ContentHash.parse(name), 0, (int) size));
    }
    if (!name.endsWith(SUFFIX) || size < FOOTER_BYTE_COUNT) {
      return List.of();
    }
    ByteBuffer footer =
        ByteBuffer.wrap(readRange(file, size - FOOTER_BYTE_COUNT, FOOTER_BYTE_COUNT));
    int entryCount = footer.getInt();
    long listOffset = size - FOOTER_BYTE_COUNT - (long) entryCount * ENTRY_BYTE_COUNT;
    if (entryCount < 0 || entryCount > MAX_ENTRY_COUNT || listOffset < 0) {
      return List.of();
    }
    ByteBuffer list = ByteBuffer.wrap(readRange(file, listOffset, entryCount * ENTRY_BYTE_COUNT));
    List<Entry> entries = new ArrayList<>();
    if (computeChecksum(list.array()) == footer.getInt()) {
      for (long offset = 0; list.hasRemaining(); offset += entries.getLast().byteCount) {
        byte[] hash = new byte[ContentHash.BYTE_COUNT];
        list.get(hash);
        entries.add(new Entry(ContentHash.fromBytes(hash), offset, list.getInt()));
      }
    }
    return entries;
  }

  /** Returns a blob's bytes, or nothing if they have another hash. */
  static Optional<byte[]> readEntry(Path file, Entry entry) throws IOException {
    return Optional.of(readRange(file, entry.offset, entry.byteCount))
        .filter(content -> ContentHash.of(content).equals(entry.hash));
  }

  /** The bytes after the end of the file are zeros. */
  private static byte[] readRange(Path file, long offset, int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    try (var input = new FileInputStream(file.toFile())) {
      input.getChannel().position(offset);
      input.readNBytes(bytes, 0, byteCount);
    }
    return bytes;
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Writes one pack, which only its owner can read. Not thread-safe. */
  static final class Writer {
    private final Path file;
    private final FileOutputStream output;
    private final OutputStream buffer;
    private final ByteArrayOutputStream list = new ByteArrayOutputStream();
    private long byteCount;

    Writer(Path directory) throws IOException {
      file = Files.createTempFile(directory, "", SUFFIX);
      output = new FileOutputStream(file.toFile());
      buffer = new BufferedOutputStream(output, 1 << 20);
    }

    Path getFile() {
      return file;
    }

    Entry appendBlob(ContentHash hash, byte[] content) throws IOException {
      buffer.write(content);
      list.writeBytes(
          ByteBuffer.allocate(ENTRY_BYTE_COUNT).put(hash.toBytes()).putInt(content.length).array());
      byteCount += content.length;
      return new Entry(hash, byteCount - content.length, content.length);
    }

    boolean isFull() {
      return byteCount >= TARGET_BYTE_COUNT || list.size() == MAX_ENTRY_COUNT * ENTRY_BYTE_COUNT;
    }

    /** Writes the list only after the contents are durable, so that a later backup can trust it. */
    void finishPack() throws IOException {
      try (buffer) {
        buffer.flush();
        output.getFD().sync();
        if (output.getChannel().size() != byteCount) {
          throw new IOException("A write to %s has failed".formatted(file));
        }
        list.writeTo(buffer);
        buffer.write(
            ByteBuffer.allocate(FOOTER_BYTE_COUNT)
                .putInt(list.size() / ENTRY_BYTE_COUNT)
                .putInt(computeChecksum(list.toByteArray()))
                .array());
        buffer.flush();
        output.getFD().sync();
      }
    }
  }
}
