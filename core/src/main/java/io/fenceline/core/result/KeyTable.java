package io.fenceline.core.result;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbers keys with codes, so that many windows share one copy of each. A key's <i>text</i> is its
 * byte count as a little-endian uint16, and its UTF-8 bytes. Thread-safe.
 */
public final class KeyTable {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Most texts are this short, and two word copies cost less than a call. */
  private static final int SHORT_BYTE_COUNT = 2 * Long.BYTES;

  private static final int TILE_KEY_COUNT = 256;

  private final Object origin;

  /** Has room for a word copy from its last text. */
  private final byte[] texts;

  private final int[] offsets;
  private final int keyCount;
  private final int maxTextByteCount;

  /** Decoded on demand. A race only decodes a key twice. */
  private final @Nullable String[] keys;

  /** See {@link #getFirstWords}. A race only computes it twice. */
  private volatile long @Nullable [] firstWords;

  /** Adds keys to successive tables, in which a key keeps its code. Not thread-safe. */
  public static final class Builder {
    private byte[] texts = {};
    private final IntArrayList offsets = IntArrayList.of(0);
    private String[] keys = {};
    private int maxTextByteCount;
    private @Nullable KeyTable lastTable;

    public int getKeyCount() {
      return offsets.size() - 1;
    }

    public void addKey(String key) {
      byte[] bytes = key.getBytes(UTF_8);
      Objects.checkIndex(bytes.length, 1 << Character.SIZE);
      keys = ObjectArrays.grow(keys, offsets.size());
      keys[getKeyCount()] = key;
      int start = offsets.topInt();
      offsets.add(start + Character.BYTES + bytes.length);
      texts = ByteArrays.grow(texts, offsets.topInt() + SHORT_BYTE_COUNT);
      maxTextByteCount = Math.max(maxTextByteCount, offsets.topInt() - start);
      texts[start] = (byte) bytes.length;
      texts[start + 1] = (byte) (bytes.length >> Byte.SIZE);
      System.arraycopy(bytes, 0, texts, start + Character.BYTES, bytes.length);
    }

    /** Returns the keys so far, without copying them. */
    public KeyTable build() {
      if (lastTable == null || lastTable.keyCount < getKeyCount()) {
        lastTable =
            new KeyTable(this, texts, offsets.elements(), getKeyCount(), maxTextByteCount, keys);
      }
      return lastTable;
    }
  }

  private KeyTable(
      Object origin,
      byte[] texts,
      int[] offsets,
      int keyCount,
      int maxTextByteCount,
      @Nullable String[] keys) {
    this.origin = origin;
    this.texts = texts;
    this.offsets = offsets;
    this.keyCount = keyCount;
    this.maxTextByteCount = maxTextByteCount;
    this.keys = keys;
  }

  public static KeyTable of(List<String> keys) {
    var builder = new Builder();
    keys.forEach(builder::addKey);
    return builder.build();
  }

  /** Reads {@code keyCount} texts at the position of a heap buffer, and advances it past them. */
  public static KeyTable readFrom(ByteBuffer buffer, int keyCount) {
    byte[] bytes = buffer.array();
    int start = buffer.arrayOffset() + buffer.position();
    int[] offsets = new int[keyCount + 1];
    int maxTextByteCount = 0;
    for (int code = 0; code < keyCount; code++) {
      int offset = start + offsets[code];
      int length = (bytes[offset] & 0xFF) | (bytes[offset + 1] & 0xFF) << Byte.SIZE;
      offsets[code + 1] = offsets[code] + Character.BYTES + length;
      maxTextByteCount = Math.max(maxTextByteCount, Character.BYTES + length);
    }
    byte[] texts = new byte[offsets[keyCount] + SHORT_BYTE_COUNT];
    buffer.get(texts, 0, offsets[keyCount]);
    return new KeyTable(
        new Object(), texts, offsets, keyCount, maxTextByteCount, new String[keyCount]);
  }

  public int getKeyCount() {
    return keyCount;
  }

  int getMeanTextByteCount() {
    return offsets[keyCount] / Math.max(1, keyCount);
  }

  public String getKey(int code) {
    String key = keys[Objects.checkIndex(code, keyCount)];
    if (key == null) {
      int start = offsets[code] + Character.BYTES;
      key = new String(texts, start, offsets[code + 1] - start, UTF_8);
      keys[code] = key;
    }
    return key;
  }

  /** Returns the concatenated texts of all keys. */
  public byte[] copyTexts() {
    return Arrays.copyOf(texts, offsets[keyCount]);
  }

  /** Returns whether both tables have the same keys with the same codes. */
  public boolean hasSameKeys(KeyTable other) {
    return this == other
        || Arrays.equals(
            texts, 0, offsets[keyCount], other.texts, 0, other.offsets[other.keyCount]);
  }

  /** Returns whether each code that both tables have stands for the same key. It may miss that. */
  boolean hasSameCodes(KeyTable other) {
    return origin.equals(other.origin) || hasSameKeys(other);
  }

  /** Returns the concatenated texts of {@code codes}. */
  ByteBuffer gatherTexts(int[] codes) {
    byte[] bytes = new byte[computeCapacity(codes)];
    return ByteBuffer.wrap(bytes, 0, gatherBytes(codes, 0, bytes, new int[codes.length]));
  }

  /** Hashes the concatenated texts of {@code codes} from a copy that stays in the cache. */
  void hashTexts(int[] codes, MessageDigest digest) {
    int[] tile = new int[Math.min(codes.length, TILE_KEY_COUNT)];
    int[] endOffsets = new int[tile.length];
    byte[] bytes = {};
    for (int start = 0; start < codes.length; start += TILE_KEY_COUNT) {
      if (codes.length - start < tile.length) {
        tile = new int[codes.length - start];
      }
      System.arraycopy(codes, start, tile, 0, tile.length);
      bytes = ByteArrays.grow(bytes, computeCapacity(tile), 0);
      digest.update(bytes, 0, gatherBytes(tile, 0, bytes, endOffsets));
    }
  }

  /** Returns the length of an array in which {@link #gatherBytes} has room for {@code codes}. */
  int computeCapacity(int[] codes) {
    if (maxTextByteCount <= SHORT_BYTE_COUNT) {
      return SHORT_BYTE_COUNT + codes.length * maxTextByteCount;
    }
    int capacity = SHORT_BYTE_COUNT;
    for (int code : codes) {
      capacity += offsets[code + 1] - offsets[code];
    }
    return capacity;
  }

  /**
   * Concatenates in {@code bytes} the texts of {@code codes}, each without its first {@code
   * skippedByteCount} bytes. Stores each one's end in {@code endOffsets}, and returns the last.
   */
  int gatherBytes(int[] codes, int skippedByteCount, byte[] bytes, int[] endOffsets) {
    if (maxTextByteCount <= SHORT_BYTE_COUNT
        && (firstWords != null || codes.length >= TILE_KEY_COUNT)) {
      return gatherWords(getFirstWords(), codes, skippedByteCount, bytes, endOffsets);
    }
    byte[] source = texts;
    int[] starts = offsets;
    int offset = 0;
    for (int row = 0; row < codes.length; row++) {
      int code = codes[row];
      int start = starts[code] + skippedByteCount;
      int length = starts[code + 1] - start;
      if (length <= SHORT_BYTE_COUNT) {
        // The next keys overwrite the excess bytes.
        WORDS.set(bytes, offset, (long) WORDS.get(source, start));
        WORDS.set(bytes, offset + Long.BYTES, (long) WORDS.get(source, start + Long.BYTES));
      } else {
        System.arraycopy(source, start, bytes, offset, length);
      }
      offset += length;
      endOffsets[row] = offset;
    }
    return offset;
  }

  /** Copies a key's UTF-8 bytes to {@code target}, and returns their count. */
  int copyKey(int code, byte[] target, int offset) {
    int start = offsets[code] + Character.BYTES;
    System.arraycopy(texts, start, target, offset, offsets[code + 1] - start);
    return offsets[code + 1] - start;
  }

  /** Returns the first two words of each text, whose first byte is the key's byte count. */
  private long[] getFirstWords() {
    long[] words = firstWords;
    if (words == null) {
      words = new long[2 * keyCount];
      for (int code = 0; code < keyCount; code++) {
        words[2 * code] = (long) WORDS.get(texts, offsets[code]);
        words[2 * code + 1] = (long) WORDS.get(texts, offsets[code] + Long.BYTES);
      }
      firstWords = words;
    }
    return words;
  }

  /** As {@link #gatherBytes} for short texts, with half the bounds checks. */
  private static int gatherWords(
      long[] words, int[] codes, int skippedByteCount, byte[] bytes, int[] endOffsets) {
    int offset = 0;
    for (int row = 0; row < codes.length; row++) {
      long word = words[2 * codes[row]];
      WORDS.set(bytes, offset, word >>> (Byte.SIZE * skippedByteCount));
      WORDS.set(bytes, offset + Long.BYTES - skippedByteCount, words[2 * codes[row] + 1]);
      offset += (byte) word + Character.BYTES - skippedByteCount;
      endOffsets[row] = offset;
    }
    return offset;
  }
}
