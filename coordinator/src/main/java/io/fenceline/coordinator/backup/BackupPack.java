package io.fenceline.coordinator.backup;

import io.fenceline.coordinator.backup.PackStorage.StoredPack;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * A file of a backup's blobs: their contents, and then a list of their hashes and sizes. See
 * docs/formats/backup.md. A file of format 1 is one blob, named by its hash.
 */
final class BackupPack {
  static final String SUFFIX = ".pack";
  private static final int ENTRY_BYTE_COUNT = ContentHash.BYTE_COUNT + Integer.BYTES;
  private static final int FOOTER_BYTE_COUNT = 2 * Integer.BYTES;
  private static final int MAX_ENTRY_COUNT = 1 << 17;
  private static final int MAX_SPAN_BYTE_COUNT = 4 << 20;

  /** Reading this many unneeded bytes costs less than another request. */
  private static final int MAX_GAP_BYTE_COUNT = 128 << 10;

  record Entry(ContentHash hash, long offset, int byteCount) {
    long getEnd() {
      return offset + byteCount;
    }
  }

  private BackupPack() {}

  /**
   * Returns the entries of a list whose checksum or count is wrong. A restore can try them, because
   * it verifies each blob's hash.
   */
  static List<Entry> salvageEntries(PackStorage storage, StoredPack pack) {
    if (!pack.name().endsWith(SUFFIX) || pack.byteCount() < FOOTER_BYTE_COUNT) {
      return List.of();
    }
    int tailByteCount =
        (int) Math.min(pack.byteCount(), MAX_ENTRY_COUNT * ENTRY_BYTE_COUNT + FOOTER_BYTE_COUNT);
    ByteBuffer tail =
        ByteBuffer.wrap(
            storage.readRange(pack.name(), pack.byteCount() - tailByteCount, tailByteCount));
    int listEnd = tailByteCount - FOOTER_BYTE_COUNT;
    long listStart = listEnd - (long) tail.getInt(listEnd) * ENTRY_BYTE_COUNT;
    // Unless a size is damaged, the list starts where its entries account for the whole file.
    long remainingByteCount = pack.byteCount() - FOOTER_BYTE_COUNT;
    for (int end = listEnd;
        end >= ENTRY_BYTE_COUNT && remainingByteCount > 0;
        end -= ENTRY_BYTE_COUNT) {
      remainingByteCount -=
          ENTRY_BYTE_COUNT + Integer.toUnsignedLong(tail.getInt(end - Integer.BYTES));
      listStart = remainingByteCount == 0 ? end - ENTRY_BYTE_COUNT : listStart;
    }
    if (listStart < 0 || listStart > listEnd) {
      return List.of();
    }
    return decodeEntries(tail.limit(listEnd).position((int) listStart)).stream()
        .takeWhile(entry ->
            entry.byteCount >= 0
                && entry.byteCount <= BlobRef.MAX_BYTE_COUNT
                && entry.getEnd() <= pack.byteCount())
        .toList();
  }

  /** Returns no entry for an unfinished or damaged file. */
  static List<Entry> listEntries(PackStorage storage, StoredPack pack) {
    List<Entry> entries = List.of();
    for (int readCount = 0;
        entries.isEmpty() && readCount < BackupObjects.MAX_READ_COUNT;
        readCount++) {
      entries = readList(storage, pack.name(), pack.byteCount());
    }
    return entries;
  }

  private static List<Entry> readList(PackStorage storage, String name, long size) {
    if (name.matches("[0-9a-f]{64}") && size <= BlobRef.MAX_BYTE_COUNT) {
      return List.of(new Entry(ContentHash.parse(name), 0, (int) size));
    }
    if (!name.endsWith(SUFFIX) || size < FOOTER_BYTE_COUNT) {
      return List.of();
    }
    ByteBuffer footer =
        ByteBuffer.wrap(storage.readRange(name, size - FOOTER_BYTE_COUNT, FOOTER_BYTE_COUNT));
    int entryCount = footer.getInt();
    long listOffset = size - FOOTER_BYTE_COUNT - (long) entryCount * ENTRY_BYTE_COUNT;
    if (entryCount < 0 || entryCount > MAX_ENTRY_COUNT || listOffset < 0) {
      return List.of();
    }
    ByteBuffer list =
        ByteBuffer.wrap(storage.readRange(name, listOffset, entryCount * ENTRY_BYTE_COUNT));
    return computeChecksum(list.array()) == footer.getInt() ? decodeEntries(list) : List.of();
  }

  private static List<Entry> decodeEntries(ByteBuffer list) {
    List<Entry> entries = new ArrayList<>();
    for (long offset = 0; list.hasRemaining(); offset += entries.getLast().byteCount) {
      byte[] hash = new byte[ContentHash.BYTE_COUNT];
      list.get(hash);
      entries.add(new Entry(ContentHash.fromBytes(hash), offset, list.getInt()));
    }
    return entries;
  }

  /** Divides entries of one pack into spans, each of which is one read. */
  static List<List<Entry>> planReads(List<Entry> entries) {
    List<List<Entry>> spans = new ArrayList<>();
    for (Entry entry :
        entries.stream()
            .sorted(Comparator.comparingLong(Entry::offset).thenComparingInt(Entry::byteCount))
            .toList()) {
      if (spans.isEmpty()
          || entry.offset - spans.getLast().getLast().getEnd() > MAX_GAP_BYTE_COUNT
          || entry.getEnd() - spans.getLast().getFirst().offset > MAX_SPAN_BYTE_COUNT) {
        spans.add(new ArrayList<>());
      }
      spans.getLast().add(entry);
    }
    return spans;
  }

  static int countSpanBytes(List<Entry> span) {
    return Math.toIntExact(span.getLast().getEnd() - span.getFirst().offset);
  }

  /** Returns the contents of those entries of {@code span} that have their hashes. */
  static Map<ContentHash, byte[]> readEntries(PackStorage storage, String name, List<Entry> span) {
    Map<ContentHash, byte[]> contents = new LinkedHashMap<>();
    long spanOffset = span.getFirst().offset;
    for (int readCount = 0;
        contents.size() < span.size() && readCount < BackupObjects.MAX_READ_COUNT;
        readCount++) {
      byte[] bytes = storage.readRange(name, spanOffset, countSpanBytes(span));
      for (Entry entry : span) {
        int start = (int) (entry.offset - spanOffset);
        if (ContentHash.of(bytes, start, entry.byteCount).equals(entry.hash)) {
          contents.put(
              entry.hash,
              span.size() == 1 ? bytes : Arrays.copyOfRange(bytes, start, start + entry.byteCount));
        }
      }
    }
    return contents;
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Writes one pack into a file. Not thread-safe. */
  static final class Writer {
    private final Path file;
    private final long targetByteCount;
    private final boolean isDurable;
    private final FileOutputStream output;
    private final OutputStream buffer;
    private final ByteArrayOutputStream list = new ByteArrayOutputStream();
    private long byteCount;

    /** A file that is not durable must be uploaded. */
    Writer(Path file, long targetByteCount, boolean isDurable) throws IOException {
      this.file = file;
      this.targetByteCount = targetByteCount;
      this.isDurable = isDurable;
      output = new FileOutputStream(file.toFile());
      buffer = new BufferedOutputStream(output, 1 << 20);
    }

    String getName() {
      return file.getFileName().toString();
    }

    Entry appendBlob(ContentHash hash, byte[] content) throws IOException {
      buffer.write(content);
      list.writeBytes(
          ByteBuffer.allocate(ENTRY_BYTE_COUNT).put(hash.toBytes()).putInt(content.length).array());
      byteCount += content.length;
      return new Entry(hash, byteCount - content.length, content.length);
    }

    boolean isFull() {
      return byteCount >= targetByteCount || list.size() == MAX_ENTRY_COUNT * ENTRY_BYTE_COUNT;
    }

    /** Writes the list only after the contents are durable, so that a later backup can trust it. */
    Path finishPack() throws IOException {
      try (buffer) {
        flushFile();
        if (output.getChannel().size() != byteCount) {
          throw new IOException("A write to %s has failed".formatted(file));
        }
        list.writeTo(buffer);
        buffer.write(
            ByteBuffer.allocate(FOOTER_BYTE_COUNT)
                .putInt(list.size() / ENTRY_BYTE_COUNT)
                .putInt(computeChecksum(list.toByteArray()))
                .array());
        flushFile();
      }
      return file;
    }

    private void flushFile() throws IOException {
      buffer.flush();
      if (isDurable) {
        output.getFD().sync();
      }
    }
  }
}
