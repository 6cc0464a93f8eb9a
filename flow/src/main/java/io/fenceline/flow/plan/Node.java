package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.DateField;
import io.fenceline.flow.model.TreeScorers;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.ValueType;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A bar-level expression of a {@link Plan}. It refers to its arguments by node id. */
public sealed interface Node {
  /** Returns the ids of all nodes that this node reads. Each is less than this node's id. */
  default List<Integer> arguments() {
    return List.of();
  }

  /** Returns whether a key's value can depend on other keys. */
  default boolean readsOtherKeys() {
    return this instanceof CrossSection
        || this instanceof Panel
        || this instanceof TableCall
        || this instanceof AtKey
        || this instanceof Lookup;
  }

  /** Returns whether ages count sessions, and not bars. */
  default boolean isByTimeOfDay() {
    return this instanceof TimeSeries call && call.options().getScope() == Scope.TIME_OF_DAY;
  }

  /** Returns whether its reach in bars depends on the lengths of sessions. */
  default boolean countsSessions() {
    return isByTimeOfDay()
        || (this instanceof TimeSeries series && series.options().contains("refit"))
        || (this instanceof Panel panel && panel.options().contains("refit"));
  }

  /**
   * Returns the greatest age at which it reads, in its scope's unit and from its fit's last bar.
   */
  default int getOperatorReach() {
    return switch (this) {
      case TimeSeries call -> call.operator().getReach(call.options());
      case Panel call -> call.operator().getReach(call.options());
      case TableCall call -> call.operator().getReach(call.options());
      default -> 0;
    };
  }

  /** A number; NaN is null. */
  record Constant(double value) implements Node {}

  /** A string literal. */
  record Text(String value) implements Node {}

  /** The key as a string, even if it has no records. */
  record Key() implements Node {}

  /** The absolute index of the bar. */
  record BarIndex() implements Node {}

  /** The number of the bar in its session. */
  record BarOfSession() implements Node {}

  /** A property of the bar's date. */
  record BarDate(DateField field) implements Node {}

  /**
   * Folds the records of one input into a value per key and bar.
   *
   * @param maxAge the {@code max_age} of {@code latest} and {@code latest_age}; 0 for the others
   * @param contentId equal between flows exactly if they define the same bars. It covers the
   *     datasets, keys, expressions, calendar, bar duration and kernel version, but not the window
   *     duration or delay
   */
  record Aggregate(
      Input input,
      OperatorDefinition operator,
      RecordExpression value,
      @Nullable RecordExpression where,
      long maxAge,
      ContentHash contentId)
      implements Node {
    public ValueType getResultType() {
      return operator.getResultType(value.type());
    }

    /** Streams its own input and those that it joins, with repeats. */
    public Stream<Input> streamInputs() {
      return Stream.concat(
          Stream.of(input),
          Stream.concat(Stream.of(value), Stream.ofNullable(where))
              .flatMap(RecordExpression::streamJoinedInputs));
    }
  }

  /** In a fragment, an expression that another fragment computes. It is read like an aggregate. */
  record Column() implements Node {}

  /** An element-wise operator. */
  record Elementwise(OperatorDefinition operator, List<Integer> arguments) implements Node {}

  /** An operator on strings, whose kernel is a {@code StringKernel}. */
  record StringCall(OperatorDefinition operator, List<Integer> arguments, Options options)
      implements Node {}

  /** An operator over one key's last bars. A regression's arguments are y, x1, x2 and so on. */
  record TimeSeries(OperatorDefinition operator, List<Integer> arguments, Options options)
      implements Node {}

  /** An operator over the last bars of all keys. */
  record Panel(OperatorDefinition operator, List<Integer> arguments, Options options)
      implements Node {
    /** Omits the weight, which enters only the fit, and so binds no key to a forecast. */
    public static <T> List<T> omitWeight(List<T> arguments, Options options) {
      return arguments.subList(0, arguments.size() - (options.contains("weight") ? 1 : 0));
    }
  }

  /** A plug-in's function of the last bars of all keys, whose kernel is a {@code TableKernel}. */
  record TableCall(OperatorDefinition operator, List<Integer> arguments, Options options)
      implements Node {}

  /** An operator over the keys of one bar, within each value of {@code by} if that is present. */
  record CrossSection(
      OperatorDefinition operator, List<Integer> values, OptionalInt by, Options options)
      implements Node {
    @Override
    public List<Integer> arguments() {
      return Stream.concat(values.stream(), by.stream().boxed()).toList();
    }
  }

  /** A node with one argument. */
  sealed interface Unary extends Node {
    int argument();

    @Override
    default List<Integer> arguments() {
      return List.of(argument());
    }
  }

  /** The value of {@code argument} for one key. */
  record AtKey(int argument, String key) implements Unary {}

  /** The key-bound {@code value} of the key that the string {@code key} names at the same bar. */
  record Lookup(int value, int key) implements Node {
    @Override
    public List<Integer> arguments() {
      return List.of(value, key);
    }
  }

  /** At bar b, {@code argument} as a window that ends at b gives it. It is never restated. */
  sealed interface Release extends Unary {}

  /** A release that any window can compute from the source. */
  record FirstRelease(int argument) implements Release {}

  /** A release that is null before the flow's start, and that a {@link Prior} can read. */
  record State(int argument, int index) implements Release {}

  /** The {@link State} with {@code stateIndex} at the previous bar. That node can have any id. */
  record Prior(int stateIndex) implements Node {}

  /**
   * At bar b, the product of the non-null values of {@code argument}, a {@code product} aggregate,
   * over the bars after b up to the window's last bar; 1 if there are none.
   */
  record AdjustmentFactor(int argument) implements Unary {}

  /** Scores {@code features} with the model whose text is the global string node {@code model}. */
  record Predict(int model, List<Integer> features, TreeScorers scorers) implements Node {
    @Override
    public List<Integer> arguments() {
      return Stream.concat(Stream.of(model), features.stream()).toList();
    }
  }
}
