package io.fenceline.ingest.keys;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The styles in which all keys of a dataset spell their numbers, booleans and times. A style turns
 * a normalized token into one spelling, so two keys with a common style are never spellings of each
 * other, and need no comparison.
 *
 * @param masks the remaining styles of each {@link KeySpellings.Token#slot slot}, as bits
 */
record KeyStyles(List<Integer> masks) {
  private static final int ALL_STYLES = (1 << KeySpellings.STYLE_COUNT) - 1;
  static final KeyStyles ANY = new KeyStyles(List.of());
  static final KeyStyles MIXED = new KeyStyles(List.of(0));

  boolean hasCommonStyle() {
    return !masks.contains(0);
  }

  KeyStyles addKeys(Collection<String> keys) {
    KeyStyles styles = this;
    for (String key : keys) {
      styles = styles.addKey(key);
    }
    return styles;
  }

  /** Returns the styles that {@code key} has too. */
  KeyStyles addKey(String key) {
    List<KeySpellings.Token> tokens = hasCommonStyle() ? KeySpellings.listTokens(key) : null;
    if (tokens == null) {
      return MIXED;
    }
    KeyStyles styles = this;
    for (KeySpellings.Token token : tokens) {
      int mask = styles.getMask(token.slot());
      int remainingMask = token.selectStyles(mask);
      if (remainingMask == 0) {
        return MIXED;
      }
      styles = remainingMask == mask ? styles : styles.withMask(token.slot(), remainingMask);
    }
    return styles;
  }

  private int getMask(int slot) {
    return slot < masks.size() ? masks.get(slot) : ALL_STYLES;
  }

  private KeyStyles withMask(int slot, int mask) {
    List<Integer> newMasks = new ArrayList<>(masks);
    while (newMasks.size() <= slot) {
      newMasks.add(ALL_STYLES);
    }
    newMasks.set(slot, mask);
    return new KeyStyles(newMasks);
  }
}
