package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.transport.Payload;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches of blobs to a series of packs, with one fsync each, and then indexes them.
 * Thread-safe.
 */
final class PackAppender implements Closeable {
  /**
   * A blob to write.
   *
   * @param original the record that is being moved, or null for a new blob
   */
  record Entry(RecordHeader header, Payload.Source content, @Nullable PackRecord original) {
    static Entry of(BlobId blobId, byte[] content) {
      int checksum = RecordHeader.computeChecksum(ByteBuffer.wrap(content));
      return new Entry(
          new RecordHeader(blobId, content.length, checksum),
          output -> output.write(content),
          null);
    }
  }

  private final PackDirectory directory;
  private final long packByteCount;
  private final boolean isUrgent;
  private volatile @Nullable PackWriter openWriter;

  /**
   * Creates an appender that seals a pack once it has {@code packByteCount} bytes.
   *
   * @param isUrgent whether its fsyncs take priority over those of bulk writes
   */
  PackAppender(PackDirectory directory, long packByteCount, boolean isUrgent) {
    this.directory = directory;
    this.packByteCount = packByteCount;
    this.isUrgent = isUrgent;
  }

  synchronized void appendBlobs(List<Entry> entries) throws IOException {
    PackWriter writer = getWriter();
    boolean canAppend = false;
    try {
      List<PackRecord> records = new ArrayList<>();
      for (Entry entry : entries) {
        records.add(writer.appendRecord(entry.header(), entry.content()));
      }
      writer.syncRecords();
      for (int position = 0; position < entries.size(); position++) {
        directory.index().putRecord(records.get(position), entries.get(position).original());
      }
      canAppend = writer.getByteCount() < packByteCount;
    } finally {
      if (!canAppend) {
        close();
      }
    }
  }

  /** Ends the appends to {@code pack}, if it is the open one. */
  void sealPack(PackFile pack) throws IOException {
    PackWriter writer = openWriter;
    if (writer != null && writer.getPack().equals(pack)) {
      close();
    }
  }

  /** Seals the open pack. A later append starts another. */
  @Override
  public synchronized void close() throws IOException {
    PackWriter writer = openWriter;
    if (writer != null) {
      openWriter = null;
      directory.index().sealPack(writer.getPack());
      writer.close();
    }
  }

  private PackWriter getWriter() throws IOException {
    PackWriter writer = openWriter;
    if (writer == null) {
      writer = new PackWriter(directory, isUrgent);
      openWriter = writer;
    }
    return writer;
  }
}
