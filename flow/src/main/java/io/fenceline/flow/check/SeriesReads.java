package io.fenceline.flow.check;

import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;

/**
 * The series from which a value is computed. Each bit is the index of a series in {@link
 * LagAnalysis}. Immutable.
 *
 * @param inputs the names of inputs
 * @param columns the columns that it reads outside cross-sections
 * @param aggregates the aggregates outside cross-sections
 * @param crossSections the outermost cross-sectional, panel and model calls
 * @param hasSignals whether it reads a model, or at any depth a column that {@linkplain
 *     ColumnRead#isUnlisted is unlisted}. The market can react to their revisions, whereas it has
 *     always known the right price and volume
 * @param hasStrings whether it reads a string at any depth, which can be a signal but no return
 */
record SeriesReads(
    Set<String> inputs,
    Set<ColumnRead> columns,
    BigInteger aggregates,
    BigInteger crossSections,
    boolean hasSignals,
    boolean hasStrings) {
  static final SeriesReads NONE = ofRecords(Set.of(), Set.of());

  static SeriesReads ofRecords(Set<String> inputs, Set<ColumnRead> columns) {
    return new SeriesReads(
        inputs,
        columns,
        BigInteger.ZERO,
        BigInteger.ZERO,
        columns.stream().anyMatch(ColumnRead::isUnlisted),
        columns.stream().anyMatch(ColumnRead::isString));
  }

  SeriesReads merge(SeriesReads other) {
    return new SeriesReads(
        mergeSets(inputs, other.inputs),
        mergeSets(columns, other.columns),
        aggregates.or(other.aggregates),
        crossSections.or(other.crossSections),
        hasSignals || other.hasSignals,
        hasStrings || other.hasStrings);
  }

  SeriesReads enterAggregate(int index) {
    return inputs.isEmpty()
        ? NONE
        : new SeriesReads(inputs, columns, toBit(index), BigInteger.ZERO, hasSignals, hasStrings);
  }

  SeriesReads enterCrossSection(int index) {
    return inputs.isEmpty() && !hasCrossSections() ? NONE : toCrossSection(index);
  }

  /** Each version of a model restates its result, whatever the features read. */
  SeriesReads enterModel(int index) {
    return new SeriesReads(inputs, Set.of(), BigInteger.ZERO, toBit(index), true, hasStrings);
  }

  /** As {@link #enterCrossSection}, also if it reads no input. */
  SeriesReads toCrossSection(int index) {
    return new SeriesReads(inputs, Set.of(), BigInteger.ZERO, toBit(index), hasSignals, hasStrings);
  }

  boolean hasOnlyMarketData() {
    return !hasSignals && !hasStrings;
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

  /**
   * Tells whether {@code other} differs at most in its aggregates of the same columns, or in the
   * quantities that weight its prices. A share count equals a quantity only in a value that reads
   * no other column.
   */
  boolean containsColumns(SeriesReads other) {
    return containsInputs(other)
        && other.columns.stream()
            .map(each ->
                each.isQuantity() && other.columns.contains(each.toPrice()) ? each.toPrice() : each)
            .allMatch(each ->
                columns.contains(each)
                    || (each.isShareCount() && columns.equals(Set.of(each.toQuantity()))));
  }

  private boolean containsInputs(SeriesReads other) {
    return inputs.containsAll(other.inputs)
        && other.crossSections.andNot(crossSections).signum() == 0;
  }

  private static <T> Set<T> mergeSets(Set<T> first, Set<T> second) {
    if (first.containsAll(second)) {
      return first;
    }
    Set<T> union = new HashSet<>(first);
    union.addAll(second);
    return union;
  }

  private static BigInteger toBit(int index) {
    return BigInteger.ZERO.setBit(index);
  }
}
