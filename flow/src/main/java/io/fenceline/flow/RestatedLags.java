package io.fenceline.flow;

import io.fenceline.flow.syntax.CompileException;
import io.fenceline.flow.syntax.Position;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a flow that read an earlier bar as restated, with neither {@code first_release} nor
 * {@code restated} in their argument. They can look ahead, so a gateway judges them at a new
 * submission. A stored flow compiles and runs with any of them. Immutable.
 *
 * @param callsByInput for the name of each input that such a call reads, the first call
 * @param backtestLag the first such {@code lag} of a cross-sectional result that is paired with a
 *     value of a later bar
 */
public record RestatedLags(Map<String, Call> callsByInput, @Nullable Position backtestLag) {
  public static final RestatedLags NONE = new RestatedLags(Map.of(), null);

  /** A call of {@code lag}, {@code diff} or a forecast. */
  public record Call(String operatorName, Position position) {
    /** {@code lateness} is the usual time from a bar's end until its records are known. */
    public CompileException createLateInputError(String inputLabel, String lateness) {
      boolean isForecast = !operatorName.equals("lag") && !operatorName.equals("diff");
      return position.createError(
          "'%s' can look ahead: the records of '%s' usually become known about %s after their bar's end, and it reads earlier bars with the records that arrived since"
              .formatted(operatorName, inputLabel, lateness),
          "Inside the call, wrap %s in first_release(...) for the value that was known at the earlier bar, as a backtest needs, or in restated(...) for that bar as it is known now."
              .formatted(isForecast ? "each regressor and weight that reads it" : "the argument"));
    }
  }

  /** Returns the calls of both, and prefers those of this one. */
  public RestatedLags merge(RestatedLags other) {
    if (callsByInput.keySet().containsAll(other.callsByInput.keySet())
        && (backtestLag != null || other.backtestLag == null)) {
      return this;
    }
    var calls = new LinkedHashMap<>(callsByInput);
    other.callsByInput.forEach(calls::putIfAbsent);
    return new RestatedLags(
        Collections.unmodifiableMap(calls), backtestLag != null ? backtestLag : other.backtestLag);
  }

  /** Throws a {@link CompileException} if there is a {@link #backtestLag}. */
  public void checkBacktestLag() {
    if (backtestLag != null) {
      throw backtestLag.createError(
          "'lag' can look ahead: it gives a cross-sectional result as restated with the records that arrived since, and the flow applies that to a value of a later bar",
          "Write lag(first_release(x), n) for the value that was known at the earlier bar, as a backtest needs, or lag(restated(x), n) for that bar as it is known now.");
    }
  }
}
