package io.fenceline.flow.kernel;

import io.fenceline.core.record.StringDictionary;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;

/** Converts between strings and the codes that stand for them in one scan or evaluator. */
public record StringCoder(ToIntFunction<String> encoder, IntFunction<String> decoder) {
  public static StringCoder of(StringDictionary dictionary) {
    return new StringCoder(dictionary::intern, dictionary::getString);
  }
}
