package io.fenceline.flow.check;

import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;

/**
 * The series from which a value is computed. Each bit is the index of a series in {@link
 * LagAnalysis}. Immutable.
 *
 * @param inputs the names of inputs
 * @param aggregates the aggregates outside cross-sections
 * @param crossSections the outermost cross-sectional, panel and model calls
 */
record SeriesReads(Set<String> inputs, BigInteger aggregates, BigInteger crossSections) {
  static final SeriesReads NONE = ofInputs(Set.of());

  static SeriesReads ofInputs(Set<String> inputs) {
    return new SeriesReads(inputs, BigInteger.ZERO, BigInteger.ZERO);
  }

  SeriesReads merge(SeriesReads other) {
    Set<String> union = inputs;
    if (!inputs.containsAll(other.inputs)) {
      union = new HashSet<>(inputs);
      union.addAll(other.inputs);
    }
    return new SeriesReads(
        union, aggregates.or(other.aggregates), crossSections.or(other.crossSections));
  }

  SeriesReads enterAggregate(int index) {
    return inputs.isEmpty() ? NONE : new SeriesReads(inputs, toBit(index), BigInteger.ZERO);
  }

  SeriesReads enterCrossSection(int index) {
    return inputs.isEmpty() && !hasCrossSections() ? NONE : enterModel(index);
  }

  /** Each version of a model restates its result, whatever the features read. */
  SeriesReads enterModel(int index) {
    return new SeriesReads(inputs, BigInteger.ZERO, toBit(index));
  }

  boolean hasCrossSections() {
    return crossSections.signum() != 0;
  }

  boolean hasSeries() {
    return hasCrossSections() || aggregates.signum() != 0;
  }

  boolean containsSeries(SeriesReads other) {
    return containsInputs(other) && other.aggregates.andNot(aggregates).signum() == 0;
  }

  /** Tells whether {@code other} differs at most in its aggregates of the same inputs. */
  boolean containsInputs(SeriesReads other) {
    return inputs.containsAll(other.inputs)
        && other.crossSections.andNot(crossSections).signum() == 0;
  }

  private static BigInteger toBit(int index) {
    return BigInteger.ZERO.setBit(index);
  }
}
