package io.fenceline.flow.operator;

/**
 * What the compiler knows about a bar-level expression.
 *
 * @param keyBound whether it is null for a key that has no records
 * @param global whether it is equal for all keys
 */
public record Typing(ValueType type, boolean keyBound, boolean global) {
  public static final Typing GLOBAL = ofNumber(false, true);
  public static final Typing KEY_BOUND = ofNumber(true, false);

  public static Typing ofNumber(boolean keyBound, boolean global) {
    return new Typing(ValueType.NUMBER, keyBound, global);
  }
}
