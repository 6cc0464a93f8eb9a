package io.fenceline.core.record;

/** The order of keys everywhere: by UTF-8 bytes, which is the order of code points. */
public final class KeyOrder {
  private KeyOrder() {}

  public static int compare(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return getRank(left.charAt(index)) - getRank(right.charAt(index));
      }
    }
    return left.length() - right.length();
  }

  /** Returns a number such that a key with a smaller one precedes a key with a greater one. */
  public static long computePrefix(String key) {
    long prefix = 0;
    int digit = 0;
    // The digit 0xFF stands for many characters, so those after it must not decide.
    for (int index = 0; index < Math.min(key.length(), Long.BYTES) && digit < 0xFF; index++) {
      digit = Math.min(key.charAt(index), 0xFF);
      prefix |= (long) digit << (Byte.SIZE * (Long.BYTES - 1 - index));
    }
    return prefix + Long.MIN_VALUE;
  }

  /** A surrogate encodes a code point above every other UTF-16 code unit. */
  private static int getRank(char codeUnit) {
    return Character.isSurrogate(codeUnit) ? codeUnit + 0x10000 : codeUnit;
  }
}
