package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk.Caching;
import io.fenceline.transport.Payload;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches of blobs to a series of packs, with one fsync each, and then indexes them.
 * Thread-safe.
 */
final class PackAppender implements OpenPacks {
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

    byte[] copyContent() {
      var output = new FastByteArrayOutputStream(header.byteCount());
      try {
        content.writeTo(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return output.array;
    }
  }

  private final PackDirectory directory;
  private final long packByteCount;
  private final Caching caching;
  private final Urgency urgency;
  private volatile @Nullable PackWriter openWriter;

  /** Creates an appender that seals a pack once it has {@code packByteCount} bytes. */
  PackAppender(PackDirectory directory, long packByteCount, Caching caching, Urgency urgency) {
    this.directory = directory;
    this.packByteCount = packByteCount;
    this.caching = caching;
    this.urgency = urgency;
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
        directory.settledPacks().putRecord(records.get(position), entries.get(position).original());
      }
      canAppend = writer.getByteCount() < packByteCount;
    } finally {
      if (!canAppend) {
        close();
      }
    }
  }

  @Override
  public void sealPack(PackFile pack) throws IOException {
    PackWriter writer = openWriter;
    if (writer != null && writer.getPack().equals(pack)) {
      close();
    }
  }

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
      writer = new PackWriter(directory, caching, urgency);
      openWriter = writer;
    }
    return writer;
  }
}
