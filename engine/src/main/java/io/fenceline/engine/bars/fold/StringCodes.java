package io.fenceline.engine.bars.fold;

import io.fenceline.core.segment.StringTable;
import java.util.Arrays;
import java.util.function.ToIntFunction;

/** Translates the indexes of a stored string table into a dictionary's codes. Not thread-safe. */
public final class StringCodes {
  private final StringTable source;
  private final ToIntFunction<String> interner;
  private final int[] codes;

  public StringCodes(StringTable source, ToIntFunction<String> interner) {
    this.source = source;
    this.interner = interner;
    codes = new int[source.size()];
    Arrays.fill(codes, -1);
  }

  /** Tells whether the values are numbers, which need no translation. */
  public boolean isEmpty() {
    return codes.length == 0;
  }

  /**
   * Returns the code for an index. NaN stays NaN, and with an empty table a number is unchanged.
   */
  public double translate(double value) {
    if (codes.length == 0 || Double.isNaN(value)) {
      return value;
    }
    int index = (int) value;
    if (codes[index] < 0) {
      codes[index] = interner.applyAsInt(source.getString(index));
    }
    return codes[index];
  }
}
