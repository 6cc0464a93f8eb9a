package io.fenceline.ingest.sort;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.PackedLongs;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Translates the string codes of one run after another into one dictionary. Not thread-safe. */
final class CodeTranslator {
  private final StringDictionary target;
  private SortedRun.@Nullable Field source;

  /** The target's code for each code of {@code source}, or -1 until it is used. */
  private int[] targetCodes = {};

  CodeTranslator(StringDictionary target) {
    this.target = target;
  }

  /**
   * Translates the first {@code count} of {@code codes}, which start at the run's {@code fromRow}.
   */
  void translateCodes(SortedRun.Field field, int fromRow, long[] codes, int count) {
    if (!field.equals(source)) {
      source = field;
      targetCodes = new int[field.dictionary().size()];
      Arrays.fill(targetCodes, -1);
    }
    PackedLongs nulls = field.nulls();
    for (int index = 0; index < count; index++) {
      if (nulls == null || nulls.get(fromRow + index) == 0) {
        int code = (int) codes[index];
        if (targetCodes[code] < 0) {
          targetCodes[code] = target.intern(field.dictionary().getString(code));
        }
        codes[index] = targetCodes[code];
      }
    }
  }
}
