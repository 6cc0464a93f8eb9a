package io.fenceline.flow.operator;

import java.util.List;

/** Derives an operator's {@link Typing} from the typings of its arguments. */
public enum TypingRule {
  /** Key-bound if any argument is. */
  ANY_ARGUMENT,
  /** Key-bound if all arguments are. */
  ALL_ARGUMENTS,
  /** Key-bound if the first argument is, or all the others are. */
  CONDITIONAL,
  /** Key-bound if any argument after the first is. */
  ANY_REGRESSOR,
  NEVER_KEY_BOUND,
  KEY_BOUND,
  GLOBAL;

  public Typing deriveTyping(List<Typing> arguments) {
    boolean global = arguments.stream().allMatch(Typing::global);
    return switch (this) {
      case ANY_ARGUMENT -> Typing.ofNumber(arguments.stream().anyMatch(Typing::keyBound), global);
      case ALL_ARGUMENTS -> Typing.ofNumber(arguments.stream().allMatch(Typing::keyBound), global);
      case CONDITIONAL ->
          Typing.ofNumber(
              arguments.getFirst().keyBound()
                  || arguments.stream().skip(1).allMatch(Typing::keyBound),
              global);
      case ANY_REGRESSOR ->
          Typing.ofNumber(arguments.stream().skip(1).anyMatch(Typing::keyBound), global);
      case NEVER_KEY_BOUND -> Typing.ofNumber(false, global);
      case KEY_BOUND -> Typing.KEY_BOUND;
      case GLOBAL -> Typing.GLOBAL;
    };
  }
}
