package io.fenceline.flow.check;

import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.syntax.Position;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a value reads that a later record can restate, as {@link LagAnalysis} derives it. Immutable.
 *
 * @param minAge the age in bars of the newest records that it reads, or {@link #NO_AGE}
 * @param unmarked what it reads outside {@code first_release}, states and {@code restated}
 * @param marked what it reads under a {@code restated} that is inside no lag yet
 * @param lagged the lags of unmarked cross-sectional results that it contains
 * @param findings the calls in its expression that can look ahead
 */
record LagDependence(
    long minAge, Reads unmarked, Reads marked, @Nullable Lagged lagged, RestatedLags findings) {
  static final long NO_AGE = Long.MAX_VALUE;
  static final LagDependence NONE = ofAge(NO_AGE);

  /**
   * @param inputs the names of inputs
   * @param crossSections a bit for each outermost cross-sectional call
   */
  record Reads(Set<String> inputs, BigInteger crossSections) {
    static final Reads NONE = new Reads(Set.of(), BigInteger.ZERO);

    Reads merge(Reads other) {
      Set<String> union = inputs;
      if (!inputs.containsAll(other.inputs)) {
        union = new HashSet<>(inputs);
        union.addAll(other.inputs);
      }
      return new Reads(union, crossSections.or(other.crossSections));
    }

    /** Returns the reads of the cross-sectional call with bit {@code index} over these. */
    Reads enterCrossSection(int index) {
      return inputs.isEmpty() ? NONE : new Reads(inputs, BigInteger.ZERO.setBit(index));
    }
  }

  /** {@code position} is that of the first lag, and {@code minAge} the least age of any. */
  record Lagged(BigInteger crossSections, long minAge, Position position) {
    Lagged merge(@Nullable Lagged other) {
      return other == null
          ? this
          : new Lagged(
              crossSections.or(other.crossSections), Math.min(minAge, other.minAge), position);
    }
  }

  /** Describes a value that is never restated. */
  static LagDependence ofAge(long minAge) {
    return new LagDependence(minAge, Reads.NONE, Reads.NONE, null, RestatedLags.NONE);
  }

  static LagDependence ofInputs(Set<String> inputs) {
    return ofAge(0).withReads(new Reads(inputs, BigInteger.ZERO), Reads.NONE);
  }

  LagDependence merge(LagDependence other) {
    return new LagDependence(
        Math.min(minAge, other.minAge),
        unmarked.merge(other.unmarked),
        marked.merge(other.marked),
        lagged == null ? other.lagged : lagged.merge(other.lagged),
        findings.merge(other.findings));
  }

  Reads getAllReads() {
    return unmarked.merge(marked);
  }

  /** A release fixes the value at its own bar, which is too late for a lag inside it. */
  LagDependence toFirstRelease() {
    return withReads(Reads.NONE, Reads.NONE);
  }

  LagDependence withReads(Reads newUnmarked, Reads newMarked) {
    return new LagDependence(minAge, newUnmarked, newMarked, lagged, findings);
  }

  LagDependence withLagged(long newMinAge, @Nullable Lagged newLagged) {
    return new LagDependence(newMinAge, unmarked, marked, newLagged, findings);
  }

  LagDependence addFindings(RestatedLags more) {
    return new LagDependence(minAge, unmarked, marked, lagged, findings.merge(more));
  }
}
