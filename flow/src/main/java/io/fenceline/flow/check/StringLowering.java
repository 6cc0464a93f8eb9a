package io.fenceline.flow.check;

import io.fenceline.flow.kernel.StringKernels;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.syntax.Position;
import java.util.List;

/** Lowers the operators on keys and other strings. */
record StringLowering(PlanBuilder builder) {
  private static final Typing KEY_TYPING = new Typing(ValueType.STRING, false, false);

  Term lowerKey() {
    return builder.createTerm(KEY_TYPING, List.of(), _ -> new Node.Key());
  }

  Term lowerKeyPart(BoundCall call) {
    return createCall(call, ValueType.STRING, List.of(lowerKey()));
  }

  Term lowerLookup(BoundCall call) {
    Term value = call.getOperands().getFirst().requireKeyBoundTerm("x of 'at_key'");
    ValueType type = value.getTyping().type();
    Argument keyArgument = call.getOperands().getLast();
    if (keyArgument.findConstant() instanceof RecordExpression.Text(String name)) {
      return builder.createTerm(
          new Typing(type, false, true),
          List.of(value),
          ids -> new Node.AtKey(ids.getFirst(), name));
    }
    Term key = keyArgument.requireTerm();
    return builder.createTerm(
        new Typing(type, key.getTyping().keyBound(), key.getTyping().global()),
        List.of(value, key),
        ids -> new Node.Lookup(ids.getFirst(), ids.getLast()));
  }

  /** Lowers a call whose operands are strings per bar. */
  Term lowerCall(BoundCall call, ValueType resultType) {
    return createCall(
        call, resultType, call.getOperands().stream().map(Argument::requireTerm).toList());
  }

  /** Returns the seconds of a literal, which unlike a value must be a valid time. */
  static double parseLiteral(String text, Position position, LanguageVersion version) {
    double seconds =
        version.isAtLeast(LanguageVersion.V6)
            ? StringKernels.parseSeconds(text)
            : StringKernels.parseExtendedSeconds(text);
    if (Double.isNaN(seconds)) {
      throw position.createError(
          "\"%s\" is not a date or time".formatted(text),
          "Write it like \"2024-01-02\" or \"2024-01-02T14:30:00Z\".");
    }
    return seconds;
  }

  private Term createCall(BoundCall call, ValueType resultType, List<Term> arguments) {
    Typing typing =
        TypingRule.ANY_ARGUMENT.deriveTyping(arguments.stream().map(Term::getTyping).toList());
    return builder.createTerm(
        new Typing(resultType, typing.keyBound(), typing.global()),
        arguments,
        ids -> new Node.StringCall(call.getOperator(), ids, call.getOptions()));
  }
}
