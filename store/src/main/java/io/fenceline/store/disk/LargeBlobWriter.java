package io.fenceline.store.disk;

import io.fenceline.core.Urgency;
import io.fenceline.core.disk.PacedDisk.Caching;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Appends the large blobs of one urgency. Each concurrent write has an open pack to itself, so none
 * waits for another's turns at the disk. Thread-safe.
 */
final class LargeBlobWriter implements OpenPacks {
  private final PackDirectory directory;
  private final long packByteCount;
  private final Urgency urgency;
  private final List<PackAppender> appenders = new ArrayList<>();
  private final Map<Caching, Deque<PackAppender>> idleAppenders = new EnumMap<>(Caching.class);

  LargeBlobWriter(PackDirectory directory, long packByteCount, Urgency urgency) {
    this.directory = directory;
    this.packByteCount = packByteCount;
    this.urgency = urgency;
  }

  void appendBlob(PackAppender.Entry entry) throws IOException {
    Caching caching = entry.header().selectCaching();
    PackAppender appender = takeAppender(caching);
    try {
      appender.appendBlobs(List.of(entry));
    } finally {
      releaseAppender(caching, appender);
    }
  }

  @Override
  public void sealPack(PackFile pack) throws IOException {
    for (PackAppender appender : listAppenders()) {
      appender.sealPack(pack);
    }
  }

  @Override
  public void close() throws IOException {
    for (PackAppender appender : listAppenders()) {
      appender.close();
    }
  }

  private synchronized List<PackAppender> listAppenders() {
    return List.copyOf(appenders);
  }

  private synchronized PackAppender takeAppender(Caching caching) {
    PackAppender appender = getIdleAppenders(caching).pollFirst();
    if (appender == null) {
      appender = new PackAppender(directory, packByteCount, caching, urgency);
      appenders.add(appender);
    }
    return appender;
  }

  private synchronized void releaseAppender(Caching caching, PackAppender appender) {
    getIdleAppenders(caching).addFirst(appender);
  }

  private Deque<PackAppender> getIdleAppenders(Caching caching) {
    return idleAppenders.computeIfAbsent(caching, _ -> new ArrayDeque<>());
  }
}
