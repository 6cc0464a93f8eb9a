package io.fenceline.core.record;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** Assigns the codes 0, 1, 2, ... to strings in order of first use. Not thread-safe. */
public final class StringDictionary {
  private final Object2IntOpenHashMap<String> codes;
  private final List<String> strings;

  public StringDictionary() {
    this(Object2IntOpenHashMap.DEFAULT_INITIAL_SIZE);
  }

  public StringDictionary(int expectedSize) {
    codes = new Object2IntOpenHashMap<>(expectedSize, Hash.FAST_LOAD_FACTOR);
    strings = new ArrayList<>(expectedSize);
  }

  /** Starts with the codes of {@code source}. */
  public StringDictionary(StringDictionary source) {
    codes = source.codes.clone();
    strings = new ArrayList<>(source.strings);
  }

  /** Returns the code of {@code string}, assigning the next one if it is new. */
  public int intern(String string) {
    int code = findCode(string);
    if (code < 0) {
      code = strings.size();
      codes.put(string, code);
      strings.add(string);
    }
    return code;
  }

  /** Returns the code of {@code string}, or -1. */
  public int findCode(String string) {
    return codes.getOrDefault(string, -1);
  }

  public String getString(int code) {
    return strings.get(code);
  }

  public int size() {
    return strings.size();
  }

  public String[] toArray() {
    return strings.toArray(String[]::new);
  }
}
