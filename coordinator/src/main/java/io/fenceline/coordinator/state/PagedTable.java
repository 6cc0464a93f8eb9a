package io.fenceline.coordinator.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One table of a store, whose keys have one length and end with a number that mostly counts up. The
 * keys that differ only in their last 4 bits share a {@link Page}, so 16 appends cost the store one
 * write. Pages are in table tag 5, as specified in docs/formats/gate.md.
 *
 * <p>Invariant: a changed page is on the heap until it is stored, and hides its stored version. Not
 * thread-safe.
 */
public final class PagedTable implements KeyValueStore {
  static final int MAX_CHANGED_PAGE_COUNT = 4_096;
  private static final byte PAGES_TAG = 5;
  private static final int SLOT_MASK = Page.SLOT_COUNT - 1;
  private static final int MIGRATION_BATCH_SIZE = 1_000;

  private final KeyValueStore store;
  private final int keyLength;
  private final NavigableMap<byte[], Page> changedPages = new TreeMap<>(Arrays::compareUnsigned);

  /**
   * Opens the keys that consist of {@code table} and {@code suffixLength} more bytes. Those that an
   * earlier format version stored one by one are moved into pages.
   */
  public PagedTable(KeyValueStore store, Key table, int suffixLength) {
    this.store = store;
    keyLength = table.getBytes().length + suffixLength;
    migrateEntries(table);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] pageKey = toPageKey(key);
    Page page = changedPages.get(pageKey);
    return (page == null ? loadPage(pageKey) : page).findValue(getSlotIndex(key));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    byte[] pageKey = toPageKey(key);
    Page page = openPage(pageKey);
    page.putValue(getSlotIndex(key), value);
    if (getSlotIndex(key) == Page.SLOT_COUNT - 1) {
      closePage(pageKey, page);
    }
  }

  @Override
  public void delete(byte[] key) {
    byte[] pageKey = toPageKey(key);
    Page page = openPage(pageKey);
    page.deleteValue(getSlotIndex(key));
    if (page.isEmpty()) {
      closePage(pageKey, page);
    }
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      new Scan(fromKey, toKey, visitor).visitPages();
    }
  }

  /** Stores the changed pages. Must be called from the state machine's {@code flushState}. */
  public void flushPages() {
    changedPages.forEach(this::storePage);
    changedPages.clear();
  }

  private Page openPage(byte[] pageKey) {
    if (changedPages.size() == MAX_CHANGED_PAGE_COUNT) {
      flushPages();
    }
    return changedPages.computeIfAbsent(pageKey, this::loadPage);
  }

  private void closePage(byte[] pageKey, Page page) {
    storePage(pageKey, page);
    changedPages.remove(pageKey);
  }

  private Page loadPage(byte[] pageKey) {
    return new Page(store.get(pageKey));
  }

  private void storePage(byte[] pageKey, Page page) {
    if (page.isEmpty()) {
      store.delete(pageKey);
    } else {
      store.put(pageKey, page.toBytes());
    }
  }

  /** A shorter {@code key} is the bound of a scan, which then lies between two pages. */
  private byte[] toPageKey(byte[] key) {
    byte[] pageKey = prependTag(key);
    if (key.length == keyLength) {
      pageKey[keyLength] &= ~SLOT_MASK;
    }
    return pageKey;
  }

  private static byte[] prependTag(byte[] key) {
    byte[] taggedKey = new byte[1 + key.length];
    taggedKey[0] = PAGES_TAG;
    System.arraycopy(key, 0, taggedKey, 1, key.length);
    return taggedKey;
  }

  private int getSlotIndex(byte[] key) {
    return key[keyLength - 1] & SLOT_MASK;
  }

  private void migrateEntries(Key table) {
    byte[] fromKey = table.getBytes();
    List<Entry> entries = new ArrayList<>();
    do {
      entries.clear();
      store.scan(
          fromKey,
          table.getPrefixEnd().getBytes(),
          entry -> entries.add(entry) && entries.size() < MIGRATION_BATCH_SIZE);
      for (Entry entry : entries) {
        put(entry.key(), entry.value());
        store.delete(entry.key());
        fromKey = entry.key();
      }
    } while (entries.size() == MIGRATION_BATCH_SIZE);
  }

  /** Visits each changed page of a key range, and the stored pages between them. */
  private final class Scan {
    private final byte[] fromKey;
    private final byte[] toKey;
    private final Predicate<Entry> visitor;
    private boolean isStopped;

    Scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
      this.fromKey = fromKey;
      this.toKey = toKey;
      this.visitor = visitor;
    }

    void visitPages() {
      byte[] startKey = toPageKey(fromKey);
      byte[] endKey = prependTag(toKey);
      for (Map.Entry<byte[], Page> changed : changedPages.subMap(startKey, endKey).entrySet()) {
        visitStoredPages(startKey, changed.getKey());
        if (!visitPage(changed.getKey(), changed.getValue())) {
          return;
        }
        startKey = changed.getKey().clone();
        startKey[keyLength] |= SLOT_MASK;
      }
      visitStoredPages(startKey, endKey);
    }

    private void visitStoredPages(byte[] startKey, byte[] endKey) {
      store.scan(startKey, endKey, stored -> visitPage(stored.key(), new Page(stored.value())));
    }

    /** Returns whether the scan continues. */
    private boolean visitPage(byte[] pageKey, Page page) {
      for (int slotIndex = 0; slotIndex < Page.SLOT_COUNT && !isStopped; slotIndex++) {
        byte[] key = Arrays.copyOfRange(pageKey, 1, pageKey.length);
        key[keyLength - 1] |= (byte) slotIndex;
        byte[] value = isInRange(key) ? page.findValue(slotIndex) : null;
        isStopped = value != null && !visitor.test(new Entry(key, value));
      }
      return !isStopped;
    }

    private boolean isInRange(byte[] key) {
      return Arrays.compareUnsigned(fromKey, key) <= 0 && Arrays.compareUnsigned(key, toKey) < 0;
    }
  }
}
