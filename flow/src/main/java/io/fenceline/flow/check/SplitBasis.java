package io.fenceline.flow.check;

/**
 * The shares in which a value is expressed: those of the window's last bar, those of its own bar,
 * or none. {@link SplitRules} derives it for each expression.
 *
 * @param age the number of bars since the bar of the value's records or factor, or {@link
 *     #UNKNOWN_AGE} if they have several ages or belong to other keys
 * @param isMixed whether it combines the shares of the window's last bar with those of its own bar.
 *     These are equal at that last bar, so the value is right there and at no earlier bar
 * @param unit the exponent of each column in a recorded value, for {@link ColumnUnits}
 */
record SplitBasis(Kind kind, SplitDegree degree, int age, boolean isMixed, SplitDegree unit) {
  enum Kind {
    /** A constant, a condition, a rank, or the result of {@code split_invariant}. */
    UNITLESS,
    /** Computed from values whose adjustments cancel, such as a return. */
    INVARIANT,
    /** Computed from columns that no factor has adjusted. Its degree is unknown. */
    RECORDED,
    /** Computed from factors, and from no other value with a unit. */
    FACTOR,
    /** In the shares of the window's last bar, at every bar. */
    ADJUSTED,
    /** Known to change at a split, because it is in the shares of its own bar. */
    UNADJUSTED
  }

  static final int UNKNOWN_AGE = -1;
  static final SplitBasis UNITLESS = of(Kind.UNITLESS, SplitDegree.ZERO, 0);
  static final SplitBasis INVARIANT = of(Kind.INVARIANT, SplitDegree.ZERO, 0);
  static final SplitBasis RECORDED = of(Kind.RECORDED, SplitDegree.UNKNOWN, 0);

  private SplitBasis(Kind kind, SplitDegree degree, int age, boolean isMixed) {
    this(kind, degree, age, isMixed, SplitDegree.UNKNOWN);
  }

  /** Returns the normal form, in which a degree of zero implies a kind without shares. */
  static SplitBasis of(Kind kind, SplitDegree degree, int age) {
    return switch (kind) {
      case UNITLESS, INVARIANT -> new SplitBasis(kind, SplitDegree.ZERO, 0, false);
      case RECORDED -> new SplitBasis(kind, SplitDegree.UNKNOWN, age, false);
      case FACTOR -> {
        SplitDegree exactDegree = age == UNKNOWN_AGE ? SplitDegree.UNKNOWN : degree;
        yield exactDegree.isZero() ? UNITLESS : new SplitBasis(kind, exactDegree, age, false);
      }
      case ADJUSTED, UNADJUSTED ->
          degree.isZero() ? INVARIANT : new SplitBasis(kind, degree, age, false);
    };
  }

  boolean hasShares() {
    return kind != Kind.UNITLESS && kind != Kind.INVARIANT;
  }

  SplitBasis withAge(int newAge) {
    return of(kind, degree, newAge).withMixed(isMixed);
  }

  SplitBasis withMixed(boolean newIsMixed) {
    return new SplitBasis(kind, degree, age, newIsMixed);
  }

  SplitBasis withUnit(SplitDegree newUnit) {
    return new SplitBasis(kind, degree, age, isMixed, newUnit);
  }

  /** Returns the basis of the value that each bar has as the last bar of a window. */
  SplitBasis toFirstRelease() {
    return switch (kind) {
      case ADJUSTED -> of(Kind.UNADJUSTED, degree, 0);
      case FACTOR -> of(kind, degree, UNKNOWN_AGE);
      default -> withMixed(false);
    };
  }
}
