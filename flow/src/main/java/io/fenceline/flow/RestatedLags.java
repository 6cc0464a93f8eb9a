package io.fenceline.flow;

import io.fenceline.flow.syntax.CompileException;
import io.fenceline.flow.syntax.Position;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a flow that read an earlier bar as restated, with neither {@code first_release} nor
 * {@code restated} in their argument. They can look ahead, so a gateway judges them at a new
 * submission. A stored flow compiles and runs with any of them. Immutable.
 *
 * @param callsByInput for the name of each input that such a call reads, the first call
 * @param backtestLag the first such call that weights or selects a later value, as a backtest does
 * @param notedLag the first such call that does so in an output which need not be a backtest
 */
public record RestatedLags(
    Map<String, Call> callsByInput, @Nullable Call backtestLag, @Nullable Call notedLag) {
  public static final RestatedLags NONE = new RestatedLags(Map.of(), null, null);

  /** A call of {@code lag}, {@code diff}, {@code predict} or a forecast. */
  public record Call(String operatorName, Position position) {
    /** {@code lateness} is the usual time from a bar's end until its records are known. */
    public CompileException createLateInputError(String inputLabel, String lateness) {
      return position.createError(
          "'%s' can look ahead: the records of '%s' usually become known about %s after their bar's end, and it reads earlier bars with the records that arrived since"
              .formatted(operatorName, inputLabel, lateness),
          describeRemedy("each regressor and weight that reads it"));
    }

    private String describeRemedy(String forecastArguments) {
      boolean isForecast = !operatorName.equals("lag") && !operatorName.equals("diff");
      return "Inside the call, wrap %s in first_release(...) for the value that was known at the earlier bar, as a backtest needs, or in restated(...) for that bar as it is known now."
          .formatted(isForecast ? forecastArguments : "the argument");
    }
  }

  public static RestatedLags ofBacktestLag(Call call) {
    return new RestatedLags(Map.of(), call, null);
  }

  public static RestatedLags ofNotedLag(Call call) {
    return new RestatedLags(Map.of(), null, call);
  }

  /** Returns the calls of both, and prefers those of this one. */
  public RestatedLags merge(RestatedLags other) {
    if (callsByInput.keySet().containsAll(other.callsByInput.keySet())
        && (backtestLag != null || other.backtestLag == null)
        && (notedLag != null || other.notedLag == null)) {
      return this;
    }
    var calls = new LinkedHashMap<>(callsByInput);
    other.callsByInput.forEach(calls::putIfAbsent);
    return new RestatedLags(
        Collections.unmodifiableMap(calls),
        backtestLag != null ? backtestLag : other.backtestLag,
        notedLag != null ? notedLag : other.notedLag);
  }

  /** Throws a {@link CompileException} if there is a {@link #backtestLag}. */
  public void checkBacktestLag() {
    if (backtestLag == null) {
      return;
    }
    Position position = backtestLag.position();
    throw backtestLag.operatorName().equals("predict")
        ? position.createError(
            "'predict' can look ahead: it scores an earlier bar with the newest version of the model, and the flow applies that to a value of a later bar",
            "Score the current bar, and write lag(first_release(score), n) for the score that was known at the earlier bar, as a backtest needs, or lag(restated(score), n) for that of the newest version.")
        : position.createError(
            "'lag' can look ahead: it gives an earlier bar as restated with the records and models that arrived since, and the flow applies that to a value of a later bar",
            "Write lag(first_release(x), n) for the value that was known at the earlier bar, as a backtest needs, or lag(restated(x), n) for that bar as it is known now.");
  }

  /** Returns the run's note on the {@link #notedLag}. */
  public Optional<String> describeNotedLag() {
    return Optional.ofNullable(notedLag)
        .map(call ->
            "'%s' at %s:%s:%s pairs an earlier bar, as restated since, with a later one, so a backtest on the result can look ahead. %s"
                .formatted(
                    call.operatorName(),
                    call.position().fileName(),
                    call.position().getLine(),
                    call.position().getColumn(),
                    call.describeRemedy("each regressor and weight")));
  }
}
