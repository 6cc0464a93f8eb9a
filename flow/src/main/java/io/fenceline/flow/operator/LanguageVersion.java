package io.fenceline.flow.operator;

import java.util.Arrays;

/**
 * The rules by which a flow is compiled. A stored flow keeps the version under which it was
 * submitted, so that its id and its published bytes stay reproducible.
 */
public enum LanguageVersion {
  /** Releases up to 0.3.0. */
  V1(1),
  /**
   * Three-valued {@code and} and {@code or}, correlations within [-1, 1], integer sums in a panel,
   * one {@code 1d} bar in a session of any length, and the refusal of stale adjusted values and of
   * unspecified JDK methods.
   */
  V2(2),
  /** Skewness and kurtosis from merged sums of powers. */
  V3(3),
  /**
   * A dataset's own column {@code in_session}, state activation by the result of an upstream {@code
   * latest}, and new ids for the flows that earlier releases could evaluate wrongly.
   */
  V4(4),
  /** Release 0.6.0; docs/formats/flow.md lists its rules. */
  V5(5),
  /** Release 0.7.0; docs/formats/flow.md lists its rules. */
  V6(6);

  public static final LanguageVersion CURRENT = V6;

  private final int number;

  LanguageVersion(int number) {
    this.number = number;
  }

  public int getNumber() {
    return number;
  }

  public static LanguageVersion of(int number) {
    return Arrays.stream(values())
        .filter(version -> version.number == number)
        .findFirst()
        .orElseThrow();
  }

  public boolean isAtLeast(LanguageVersion other) {
    return number >= other.number;
  }
}
