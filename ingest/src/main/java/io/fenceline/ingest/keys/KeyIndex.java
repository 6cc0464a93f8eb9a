package io.fenceline.ingest.keys;

import io.fenceline.core.ContentHash;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/** The hashes of the stored keys of one generation, which it reads on demand. Thread-safe. */
final class KeyIndex {
  /** Precedes a normalized spelling. No key starts with a space. */
  private static final String NORMALIZED_PREFIX = " ";

  interface KeyScanner {
    /** Tests the keys of the rows from {@code fromOrdinal} on, newest first, until one matches. */
    boolean matchAnyKey(long fromOrdinal, Predicate<String> predicate);
  }

  private final KeyScanner scanner;
  private final int maxHashCount;
  private final LongSet hashes = new LongOpenHashSet();
  private final Object scanLock = new Object();
  private long scannedRowCount;
  private volatile boolean hasUnnormalizedKey;
  private volatile KeyStyles styles = KeyStyles.ANY;
  private volatile boolean hasTypedSpelling;
  private volatile boolean hasFraction;
  private volatile boolean hasInteger;

  KeyIndex(KeyScanner scanner, int maxHashCount) {
    this.scanner = scanner;
    this.maxHashCount = maxHashCount;
  }

  /**
   * Returns those of {@code keys} that are not stored. If there are any, it has read all {@code
   * rowCount} rows.
   */
  Set<String> listNewKeys(Set<String> keys, long rowCount) {
    Set<String> newKeys = new HashSet<>(keys);
    newKeys.removeIf(this::hasHash);
    Predicate<String> isLastKey = key -> newKeys.remove(key) && newKeys.isEmpty();
    if (!newKeys.isEmpty()) {
      scanNewRows(rowCount, isLastKey);
      // Another thread may have scanned the rows.
      newKeys.removeIf(this::hasHash);
    }
    if (!newKeys.isEmpty() && isFull()) {
      scanner.matchAnyKey(0, isLastKey);
    }
    return newKeys;
  }

  boolean mayHaveOtherSpelling(String newKey) {
    String normalized = KeySpellings.normalizeKey(newKey);
    return isFull() || hasHash(normalized) || hasHash(NORMALIZED_PREFIX + normalized);
  }

  /** Covers the rows that were read so far. */
  boolean hasUnnormalizedKey() {
    return hasUnnormalizedKey;
  }

  /** Covers the rows that were read so far. */
  KeyStyles getStyles() {
    return styles;
  }

  boolean hasTypedSpelling(long rowCount) {
    if (!hasTypedSpelling) {
      scanNewRows(rowCount, _ -> hasTypedSpelling);
    }
    // Text spells 152.5 like a float, so fractions count only if no integer contradicts them.
    return hasTypedSpelling || (hasFraction && !hasInteger);
  }

  synchronized int getHashCount() {
    return hashes.size();
  }

  private boolean isFull() {
    return getHashCount() >= maxHashCount;
  }

  private void scanNewRows(long rowCount, Predicate<String> isLastKey) {
    synchronized (scanLock) {
      if (scannedRowCount < rowCount
          && !scanner.matchAnyKey(
              scannedRowCount,
              key -> {
                addKey(key);
                return isLastKey.test(key);
              })) {
        scannedRowCount = rowCount;
      }
    }
  }

  private void addKey(String key) {
    if (!addHash(key)) {
      return;
    }
    styles = styles.addKey(key);
    String normalized = KeySpellings.normalizeKey(key);
    if (!normalized.equals(key)) {
      hasUnnormalizedKey = true;
      addHash(NORMALIZED_PREFIX + normalized);
    }
    for (String number : KeySpellings.listNumbers(key).toList()) {
      if (number.contains(".")) {
        hasFraction = true;
      } else {
        hasInteger = true;
      }
    }
    if (!hasTypedSpelling && KeySpellings.hasTypedSpelling(key)) {
      hasTypedSpelling = true;
    }
  }

  /** Returns false if {@code text} is known to have been added before. */
  private synchronized boolean addHash(String text) {
    return isFull() || hashes.add(ContentHash.of(text).toLong());
  }

  private synchronized boolean hasHash(String text) {
    return hashes.contains(ContentHash.of(text).toLong());
  }
}
