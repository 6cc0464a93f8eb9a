package io.fenceline.store.disk;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes blobs durably and then indexes them. A large blob gets its own pack, so that deleting it
 * copies nothing; small blobs share a pack and its fsyncs. Thread-safe.
 */
final class PackAppender {
  private static final int MIN_DEDICATED_BYTE_COUNT = 1 << 20;
  private static final long SHARED_PACK_BYTE_COUNT = 32 << 20;

  /** A blob to write. */
  record Entry(RecordHeader header, byte[] content) {}

  private final Path directory;
  private final BlobIndex index;
  private @Nullable PackWriter sharedWriter;

  PackAppender(Path directory, BlobIndex index) {
    this.directory = directory;
    this.index = index;
  }

  void appendBlobs(List<Entry> entries) throws IOException {
    if (entries.size() == 1 && entries.getFirst().content().length >= MIN_DEDICATED_BYTE_COUNT) {
      var dedicatedAppender = new PackAppender(directory, index);
      try {
        dedicatedAppender.appendToSharedPack(entries);
      } finally {
        dedicatedAppender.sealPack();
      }
    } else if (!entries.isEmpty()) {
      appendToSharedPack(entries);
    }
  }

  /** Ends the appends to {@code pack}, if it is the shared pack. */
  synchronized void sealPack(PackFile pack) throws IOException {
    if (sharedWriter != null && sharedWriter.getPack().equals(pack)) {
      sealPack();
    }
  }

  synchronized void sealPack() throws IOException {
    PackWriter writer = sharedWriter;
    if (writer != null) {
      sharedWriter = null;
      index.unpinPack(writer.getPack());
      writer.close();
    }
  }

  private void appendToSharedPack(List<Entry> entries) throws IOException {
    PackWriter writer = null;
    try {
      List<PackRecord> records = new ArrayList<>();
      synchronized (this) {
        writer = getSharedWriter();
        index.pinPack(writer.getPack());
        for (Entry entry : entries) {
          records.add(writer.appendRecord(entry.header(), entry.content()));
        }
      }
      writer.syncRecords();
      records.forEach(index::putRecord);
    } finally {
      if (writer != null) {
        index.unpinPack(writer.getPack());
      }
    }
  }

  private PackWriter getSharedWriter() throws IOException {
    if (sharedWriter == null || !sharedWriter.canAppend(SHARED_PACK_BYTE_COUNT)) {
      sealPack();
      sharedWriter = new PackWriter(directory);
      index.pinPack(sharedWriter.getPack());
    }
    return sharedWriter;
  }
}
