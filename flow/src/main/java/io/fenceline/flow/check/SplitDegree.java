package io.fenceline.flow.check;

import io.fenceline.core.ContentHash;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a value changes if it is restated for one more split with the ratio r. A price has the
 * exponent -1, and a quantity 1. Every operation gives {@link #UNKNOWN} unless its result is exact.
 *
 * @param exponents the non-zero exponent of each factor, in the order of first use
 */
record SplitDegree(Form form, Map<Factor, Double> exponents) {
  enum Form {
    /** Is multiplied by r to the power of the exponent. */
    POWER,
    /** Grows by the exponent times log(r). */
    LOGARITHM,
    UNKNOWN
  }

  /** An {@code adjustment_factor} by its hash: that of {@code key}, or else of the row's key. */
  record Factor(ContentHash hash, @Nullable String key) {}

  static final SplitDegree ZERO = new SplitDegree(Form.POWER, Map.of());
  static final SplitDegree UNKNOWN = new SplitDegree(Form.UNKNOWN, Map.of());

  /** Covers the rounding of sums such as 0.1 + 0.2 - 0.3. */
  private static final double RELATIVE_TOLERANCE = 1e-12;

  static SplitDegree ofFactor(ContentHash factorHash, double exponent) {
    return new SplitDegree(Form.POWER, Map.of(new Factor(factorHash, null), exponent));
  }

  boolean isKnown() {
    return form != Form.UNKNOWN;
  }

  boolean isZero() {
    return equals(ZERO);
  }

  boolean sharesFactorWith(SplitDegree other) {
    return !Collections.disjoint(exponents.keySet(), other.exponents.keySet());
  }

  SplitDegree multiplyBy(SplitDegree other) {
    return form == Form.POWER && other.form == Form.POWER
        ? addExponents(Form.POWER, other, 1)
        : UNKNOWN;
  }

  SplitDegree raiseToPower(double power) {
    return form == Form.POWER ? ZERO.addExponents(form, this, power) : UNKNOWN;
  }

  SplitDegree scaleByConstant(double constant) {
    return form == Form.LOGARITHM ? ZERO.addExponents(form, this, constant) : this;
  }

  /** Returns the degree of this value plus {@code multiplier} times the other. */
  SplitDegree addMultiple(SplitDegree other, double multiplier) {
    return isAdditive() && other.isAdditive()
        ? addExponents(Form.LOGARITHM, other, multiplier)
        : mergeBranches(other);
  }

  /** Returns the degree of a value that can be this one or the other. */
  SplitDegree mergeBranches(SplitDegree other) {
    return isKnown() && form == other.form && addExponents(form, other, -1).isZero()
        ? this
        : UNKNOWN;
  }

  /** Returns the degree of the difference of two values with this degree. */
  SplitDegree takeDifference() {
    return addMultiple(this, -1);
  }

  SplitDegree takeLogarithm() {
    return form == Form.POWER ? ZERO.addExponents(Form.LOGARITHM, this, 1) : UNKNOWN;
  }

  SplitDegree takeExponential() {
    return isAdditive() ? ZERO.addExponents(Form.POWER, this, 1) : UNKNOWN;
  }

  SplitDegree selectKey(String key) {
    return exponents.entrySet().stream()
        .map(entry ->
            new SplitDegree(
                form,
                Map.of(
                    entry.getKey().key() == null
                        ? new Factor(entry.getKey().hash(), key)
                        : entry.getKey(),
                    entry.getValue())))
        .reduce((sum, part) -> sum.addExponents(form, part, 1))
        .orElse(this);
  }

  private boolean isAdditive() {
    return form == Form.LOGARITHM || isZero();
  }

  private SplitDegree addExponents(Form resultForm, SplitDegree other, double multiplier) {
    Map<Factor, Double> sums = new LinkedHashMap<>(exponents);
    other.exponents.forEach((factor, exponent) -> {
      double addend = exponent * multiplier;
      double sum = sums.getOrDefault(factor, 0.0) + addend;
      if (Double.isFinite(sum) && Math.abs(sum) <= RELATIVE_TOLERANCE * Math.abs(addend)) {
        sums.remove(factor);
      } else {
        sums.put(factor, sum);
      }
    });
    if (!sums.values().stream().allMatch(Double::isFinite)) {
      return UNKNOWN;
    }
    return sums.isEmpty() ? ZERO : new SplitDegree(resultForm, sums);
  }
}
