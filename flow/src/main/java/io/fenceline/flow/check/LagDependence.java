package io.fenceline.flow.check;

import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.RestatedLags.Call;
import io.fenceline.flow.plan.RecordExpression;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a value reads that a later record can restate, as {@link LagAnalysis} derives it. Immutable.
 *
 * @param unmarked what it reads outside {@code first_release}, states and {@code restated}
 * @param marked what it reads under a {@code restated} that is inside no lag yet
 * @param lags the unmarked lags that it contains, other than those that are part of a change
 * @param uses for each way in which such a lag has met a later value, the first lag
 * @param findings the calls in its expression that can look ahead
 */
record LagDependence(
    Series series,
    SeriesReads unmarked,
    SeriesReads marked,
    List<Lag> lags,
    Map<Use, Call> uses,
    RestatedLags findings) {
  static final LagDependence NONE = ofSeries(Series.NONE);

  /** Further lags are merged into the last, which bounds the work for each call. */
  private static final int MAX_LAG_COUNT = 32;

  /** A combination of values has the last of their forms. */
  enum Form {
    /** A price or the like, or a rolling statistic of one. */
    LEVEL,
    /** Another function of levels, such as a sign, a condition or a cross-sectional result. */
    SCORE,
    STATISTIC_OF_CHANGE,
    /** A return or the like: a comparison of two bars. */
    CHANGE;

    boolean hasChange() {
      return this == STATISTIC_OF_CHANGE || this == CHANGE;
    }
  }

  /** The ways in which a lag of a per-key value can meet a later value. */
  enum Use {
    /** It weights or selects a change of another series. */
    PROFIT,
    /** It weights or selects another value, or is compared with it. */
    WEIGHT,
    /** It weights its own series. */
    OWN_PRODUCT,
    /** It divides its own series, or is divided by it. Only the next operator sees this use. */
    OWN_RATIO,
    /** It is added to another value. */
    SUM,
    /** Accompanies a use whose later value can be a return. The result is then no position. */
    POSSIBLE_PROFIT
  }

  /**
   * What a value is, whatever its marks.
   *
   * @param index is equal for expressions that differ only by a lag or a constant factor
   * @param minAge that of the newest records that it reads, or null if it reads none
   * @param listedKind its kind by {@link ValueKind#classifyListedColumn}
   * @param comparedIndexes a bit for each series whose change it contains
   */
  record Series(
      int index,
      @Nullable BarAge minAge,
      SeriesReads reads,
      Form form,
      ValueKind kind,
      ValueKind listedKind,
      BigInteger comparedIndexes) {
    static final int NO_INDEX = 0;
    static final Series NONE = of(null, SeriesReads.NONE);

    static Series of(@Nullable BarAge minAge, SeriesReads reads) {
      return new Series(
          NO_INDEX,
          minAge,
          reads,
          Form.LEVEL,
          ValueKind.NEUTRAL,
          ValueKind.NEUTRAL,
          BigInteger.ZERO);
    }

    Series merge(Series other) {
      if (minAge == null || other.minAge == null) {
        return minAge == null ? other : this;
      }
      return new Series(
          NO_INDEX,
          minAge.computeLowerBound(other.minAge),
          reads.merge(other.reads),
          form.compareTo(other.form) > 0 ? form : other.form,
          kind.compareTo(other.kind) > 0 ? kind : other.kind,
          listedKind.compareTo(other.listedKind) > 0 ? listedKind : other.listedKind,
          comparedIndexes.or(other.comparedIndexes));
    }

    Series addAge(BarAge shift) {
      return minAge == null
          ? this
          : new Series(index, minAge.addAge(shift), reads, form, kind, listedKind, comparedIndexes);
    }

    Series addChange(Series operand) {
      return new Series(
          index,
          minAge,
          reads,
          Form.CHANGE,
          kind,
          listedKind,
          comparedIndexes.setBit(operand.index));
    }

    Series withIndex(int newIndex) {
      return new Series(newIndex, minAge, reads, form, kind, listedKind, comparedIndexes);
    }

    Series withReads(SeriesReads newReads) {
      return new Series(index, minAge, newReads, form, kind, listedKind, comparedIndexes);
    }

    Series withForm(Form newForm) {
      return new Series(index, minAge, reads, newForm, kind, listedKind, comparedIndexes);
    }

    Series withKind(ValueKind newKind) {
      return withKinds(newKind, newKind);
    }

    Series withKinds(ValueKind newKind, ValueKind newListedKind) {
      return new Series(index, minAge, reads, form, newKind, newListedKind, comparedIndexes);
    }

    /** Tells whether a position that is multiplied or divided by it can give a profit. */
    boolean canMeasureProfit() {
      return !reads.inputs().isEmpty() && (form == Form.CHANGE || kind != ValueKind.NEUTRAL);
    }

    boolean isSameSeries(Series other) {
      return index != NO_INDEX && index == other.index;
    }
  }

  /**
   * {@code seriesIndex}, {@code reads} and {@code form} are those of its argument.
   *
   * @param isLookback whether it is a per-key lag in a released value that also reads the current
   *     bar. That is a signal of the current bar, which may meet all but prices and returns
   */
  record Lag(
      Call call, int seriesIndex, SeriesReads reads, Form form, BarAge age, boolean isLookback) {
    boolean canPrecede(LagDependence other) {
      BarAge otherAge = other.series.minAge();
      return otherAge != null
          && age.canExceed(otherAge)
          && (!isLookback || other.series.canMeasureProfit());
    }

    Lag toLookback() {
      return new Lag(call, seriesIndex, reads, form, age, !reads.hasCrossSections());
    }

    private Lag merge(Lag other) {
      return new Lag(
          call,
          Series.NO_INDEX,
          reads.merge(other.reads),
          form == Form.LEVEL ? other.form : form,
          age.computeUpperBound(other.age),
          isLookback && other.isLookback);
    }
  }

  /** Describes a value that is never restated. */
  static LagDependence ofSeries(Series series) {
    return new LagDependence(
        series, SeriesReads.NONE, SeriesReads.NONE, List.of(), Map.of(), RestatedLags.NONE);
  }

  static LagDependence ofRecords(SeriesReads reads, RecordExpression expression) {
    return ofSeries(
            Series.of(BarAge.ZERO, reads)
                .withKinds(
                    ValueKind.deriveFromRecords(expression, ValueKind::classifyColumn),
                    ValueKind.deriveFromRecords(expression, ValueKind::classifyListedColumn)))
        .withReads(reads, SeriesReads.NONE);
  }

  static LagDependence mergeAll(List<LagDependence> dependences) {
    return dependences.stream().reduce(LagDependence::merge).orElse(NONE);
  }

  LagDependence merge(LagDependence other) {
    return new LagDependence(
        series.merge(other.series),
        unmarked.merge(other.unmarked),
        marked.merge(other.marked),
        mergeLags(other.lags),
        mergeUses(other.uses),
        findings.merge(other.findings));
  }

  private List<Lag> mergeLags(List<Lag> others) {
    List<Lag> merged = new ArrayList<>(lags);
    for (Lag lag : others) {
      if (!lags.contains(lag)) {
        merged.add(merged.size() < MAX_LAG_COUNT ? lag : merged.removeLast().merge(lag));
      }
    }
    return List.copyOf(merged);
  }

  private Map<Use, Call> mergeUses(Map<Use, Call> others) {
    if (uses.keySet().containsAll(others.keySet())) {
      return uses;
    }
    Map<Use, Call> merged = new EnumMap<>(others);
    merged.putAll(uses);
    return Collections.unmodifiableMap(merged);
  }

  LagDependence withSeries(Series newSeries) {
    return new LagDependence(newSeries, unmarked, marked, lags, uses, findings);
  }

  LagDependence withReads(SeriesReads newUnmarked, SeriesReads newMarked) {
    return new LagDependence(series, newUnmarked, newMarked, lags, uses, findings);
  }

  LagDependence withLags(List<Lag> newLags) {
    return new LagDependence(series, unmarked, marked, newLags, uses, findings);
  }

  LagDependence removeLags(Predicate<Lag> condition) {
    return withLags(lags.stream().filter(condition.negate()).toList());
  }

  LagDependence addUse(Use use, Call call) {
    return new LagDependence(
        series, unmarked, marked, lags, mergeUses(Map.of(use, call)), findings);
  }

  LagDependence addUses(LagDependence other) {
    return new LagDependence(series, unmarked, marked, lags, mergeUses(other.uses), findings);
  }

  LagDependence removeUses(Use... removed) {
    Map<Use, Call> remaining = new EnumMap<>(Use.class);
    remaining.putAll(uses);
    List.of(removed).forEach(remaining::remove);
    return new LagDependence(series, unmarked, marked, lags, remaining, findings);
  }

  LagDependence addFindings(RestatedLags more) {
    return new LagDependence(series, unmarked, marked, lags, uses, findings.merge(more));
  }
}
