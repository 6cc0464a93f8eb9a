package io.fenceline.flow.plan;

import io.fenceline.flow.kernel.NoiseFloor;
import java.util.Collections;
import java.util.List;

/**
 * Removes the rounding of a ratio near 1 from the return that a flow computes from it. Noise around
 * 0 has the moments of a small variable, so only the expression tells the two apart.
 */
public final class ReturnNoise {
  private ReturnNoise() {}

  /** Returns {@code value}, but 0 where it is a return below the rounding of its ratio. */
  public static Term removeNoise(PlanBuilder builder, Term value) {
    double floor = findScale(value) * NoiseFloor.ROUNDING_RATIO;
    if (!(floor > 0 && Double.isFinite(floor))) {
      return value;
    }
    var terms = new FlagTerms(builder);
    return terms.apply(
        "*", value, terms.apply(">=", terms.apply("abs", value), terms.createConstant(floor)));
  }

  /** Returns the id of the value whose noise the node {@code id} removes, or else {@code id}. */
  static int findValueId(Plan plan, int id) {
    Term term = plan.getTerm(id);
    if (!getName(term).equals("*")) {
      return id;
    }
    int valueId = plan.getNodes().get(id).arguments().getFirst();
    Term expected = removeNoise(new PlanBuilder(plan.getSchedule()), plan.getTerm(valueId));
    return expected.getHash().equals(term.getHash()) ? valueId : id;
  }

  /** Returns the constant factor of a return in {@code term}, or NaN if it is no such multiple. */
  private static double findScale(Term term) {
    List<Term> arguments = term.getArguments();
    if (arguments.isEmpty()) {
      return Double.NaN;
    }
    Term first = arguments.getFirst();
    Term last = arguments.getLast();
    return switch (getName(term)) {
      case "-" ->
          (isRatio(first) && getConstant(last) == 1) || (getConstant(first) == 1 && isRatio(last))
              ? 1
              : Double.NaN;
      case "log" -> isRatio(first) ? 1 : Double.NaN;
      case "*" ->
          Double.isNaN(getConstant(first))
              ? scaleBy(first, getConstant(last))
              : scaleBy(last, getConstant(first));
      case "/" -> scaleBy(first, 1 / getConstant(last));
      case "if" ->
          getNode(last).equals(new Node.Constant(Double.NaN))
              ? findScale(arguments.get(1))
              : Double.NaN;
      case "negate", "lag", "ffill", "ts_sum", "ts_mean", "first_release" -> findScale(first);
      default -> Double.NaN;
    };
  }

  private static double scaleBy(Term term, double factor) {
    return Double.isNaN(factor) ? factor : Math.abs(factor) * findScale(term);
  }

  private static boolean isRatio(Term term) {
    return getName(term).equals("/");
  }

  private static double getConstant(Term term) {
    return getNode(term) instanceof Node.Constant(double value) ? value : Double.NaN;
  }

  private static String getName(Term term) {
    return switch (getNode(term)) {
      case Node.Elementwise call -> call.operator().getName();
      case Node.TimeSeries call when !call.operator().isFallible() -> call.operator().getName();
      case Node.FirstRelease _ -> "first_release";
      default -> "";
    };
  }

  private static Node getNode(Term term) {
    return term.createNode(Collections.nCopies(term.getArguments().size(), 0));
  }
}
