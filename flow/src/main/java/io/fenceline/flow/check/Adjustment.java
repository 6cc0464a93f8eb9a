package io.fenceline.flow.check;

import io.fenceline.core.schedule.Schedule;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Set;

/**
 * How a value relates to {@code adjustment_factor}. A value from an earlier bar needs that bar's
 * factor: with the current bar's, it is wrong whenever a split lies between the two.
 *
 * <p>Of several operands, the one that is declared last here decides the result.
 */
enum Adjustment {
  NONE,
  /** Computed from factors and global values only. */
  FACTOR,
  /** Unadjusted, and can come from an earlier bar through {@code latest} or {@code ffill}. */
  CARRIED_FORWARD,
  /** A value that has been combined with its factor. */
  ADJUSTED;

  private static final Set<String> CONDITION_OPERATORS =
      Set.of("<", "<=", ">", ">=", "==", "!=", "and", "or", "not", "is_null", "sign");

  /** Derives the adjustment of a call's result, and refuses a stale value with a current factor. */
  static Adjustment checkCall(BoundCall call, Schedule schedule) {
    String name = call.getOperator().getName();
    return switch (call.getOperator().getFamily()) {
      case AGGREGATE ->
          name.equals("latest") && canReachEarlierBar(call, schedule) ? CARRIED_FORWARD : NONE;
      case ELEMENTWISE -> CONDITION_OPERATORS.contains(name) ? NONE : checkElementwise(call);
      case TIME_SERIES -> {
        Adjustment argument = getAdjustment(call.getOperands().getFirst());
        boolean isCarried = name.equals("ffill") && call.getOptions().getInt("n") > 0;
        yield isCarried && argument == NONE ? CARRIED_FORWARD : argument;
      }
      case SPECIAL ->
          switch (name) {
            case "adjustment_factor" -> FACTOR;
            case "first_release", "at_key" -> getAdjustment(call.getOperands().getFirst());
            default -> NONE;
          };
      case RECORD_JOIN, PANEL, CROSS_SECTION -> NONE;
    };
  }

  /** With a calendar, a session's last bar can be shorter than the bar duration. */
  private static boolean canReachEarlierBar(BoundCall call, Schedule schedule) {
    return schedule.getCalendar() != null
        || call.getOptions().getDuration("max_age") > schedule.getBarDuration();
  }

  private static Adjustment checkElementwise(BoundCall call) {
    boolean isConditional = call.getOperator().getName().equals("if");
    var operands = EnumSet.noneOf(Adjustment.class);
    call.getOperands().stream()
        .skip(isConditional ? 1 : 0)
        .filter(operand ->
            getAdjustment(operand) != NONE || !operand.requireTerm().getTyping().global())
        .forEach(operand -> operands.add(getAdjustment(operand)));
    if (operands.containsAll(Set.of(FACTOR, CARRIED_FORWARD))) {
      throw call.getPosition()
          .createError(
              "'%s' combines a value that latest or ffill carries forward with the current bar's adjustment_factor, which is wrong if the value predates a split"
                  .formatted(call.getOperator()),
              "Adjust the value in its own bar, and then carry it forward: ffill(last(p.close) / adjustment_factor(s.ratio), 5). Apply values that need no adjustment afterwards.");
    }
    return operands.containsAll(Set.of(FACTOR, NONE))
        ? ADJUSTED
        : operands.stream().max(Comparator.naturalOrder()).orElse(NONE);
  }

  private static Adjustment getAdjustment(Argument argument) {
    return argument.value() instanceof Value.Bars bars ? bars.adjustment() : NONE;
  }
}
