package io.fenceline.core.result;

import io.fenceline.core.ContentHash;
import java.security.MessageDigest;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a window's rows, in key order, as codes in a table. Consecutive windows with equal
 * keys share one instance, so that it is hashed and stored once. Thread-safe.
 */
public final class ResultKeys {
  private final KeyTable table;
  private final int[] codes;
  private volatile @Nullable ContentHash hash;

  /** {@code codes} must not change afterwards. */
  public ResultKeys(KeyTable table, int[] codes) {
    this.table = table;
    this.codes = codes;
  }

  public static ResultKeys of(List<String> keys) {
    return of(KeyTable.of(keys));
  }

  /** Returns all keys of {@code table}. */
  public static ResultKeys of(KeyTable table) {
    int[] codes = new int[table.getKeyCount()];
    Arrays.setAll(codes, code -> code);
    return new ResultKeys(table, codes);
  }

  public int getCount() {
    return codes.length;
  }

  public KeyTable getTable() {
    return table;
  }

  /** Returns each row's code. Callers must not modify the array. */
  public int[] getCodes() {
    return codes;
  }

  /** Returns an immutable view, which decodes only the keys that are read. */
  public List<String> toList() {
    return new KeyList();
  }

  /** Returns whether both have equal tables and codes, which is cheaper than comparing keys. */
  boolean hasSameCodes(ResultKeys other) {
    return Arrays.equals(codes, other.codes) && table.hasSameCodes(other.table);
  }

  ContentHash getHash() {
    ContentHash result = hash;
    if (result == null) {
      MessageDigest digest = ContentHash.createDigest();
      table.hashTexts(codes, digest);
      result = ContentHash.fromDigest(digest);
      hash = result;
    }
    return result;
  }

  private final class KeyList extends AbstractList<String> implements RandomAccess {
    @Override
    public String get(int row) {
      return table.getKey(codes[row]);
    }

    @Override
    public int size() {
      return codes.length;
    }
  }
}
