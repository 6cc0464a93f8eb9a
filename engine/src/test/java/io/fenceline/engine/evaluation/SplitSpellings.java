package io.fenceline.engine.evaluation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates right and wrong ways to compute a return from a price and its splits. On prices without
 * splits, all are right. Not thread-safe.
 */
final class SplitSpellings {
  private static final String HEADER =
      "input p\ninput splits\nbar 1m\nlet f = adjustment_factor(splits.ratio)\n";
  private static final String DECLARATIONS =
      "adjust price [p.close] by splits.ratio\nadjust quantity [p.volume] by splits.ratio\n";
  private static final String START = "start 1970-01-01T00:01:00Z\n";

  private static final List<String> PRICES =
      List.of(
          "last(p.close)",
          "max(p.close)",
          "latest(p.close, 1m)",
          "latest(p.close, 5m)",
          "last(previous(p.close, 5m))",
          "exp(mean(log(p.close)))",
          "sqrt(last(p.close * p.close))",
          "(sum(p.close * p.volume) / sum(p.volume))",
          "(1 / sum(p.volume))");
  private static final List<String> WRAPPERS =
      List.of(
          "lag(X, 1)",
          "ffill(X, 3)",
          "ts_mean(X, 3, min_count = 1)",
          "ts_max(X, 4, min_count = 2)",
          "first_release(X)",
          "coalesce(X, lag(X, 1))",
          "if(latest(p.fx, 9m) > 1, X, null)",
          "at_key(X, \"B\")",
          "sqrt(X * X)",
          "exp(log(X))",
          "pow(pow(X, -2), -0.5)",
          "(3 * X)",
          "((X + lag(X, 2)) / 2)");
  private static final List<String> PRODUCTS =
      List.of("(X * Y)", "(X / (1 / Y))", "(1 / (1 / X / Y))", "exp(log(X) + log(Y))");

  /** Each is a return from the earlier price b to the price a. */
  private static final List<String> RETURNS =
      List.of(
          "output y = a / lag(b, 1) - 1",
          "output y = ts_sum(log(a) - lag(log(b), 1), 3, min_count = 1)",
          "output y = a / ts_mean(b, 5, min_count = 1)",
          "output y = ts_std(100 * log(b), 4, min_count = 2)",
          "output y = lag(first_release(a / lag(b, 2)), 1)",
          "output y = a / lag(first_release(b), 1)",
          "output y = lag(a > lag(b, 1) * 1.001, 1)",
          START + "state s = log(b) / log(10)\noutput y = log(a) / log(10) - prior(s)",
          START + "state s = tanh(b / 1000)\noutput y = s / prior(s)",
          START + "state s = greatest(b, coalesce(prior(s), 0))\noutput y = a / s",
          START + "state s = coalesce(prior(s), 1) * coalesce(a / lag(b, 1), 1)\noutput y = s");

  private final RandomGenerator random;

  SplitSpellings(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Generates a flow that applies the factor once to each price, at any point. */
  String generateExplicitFlow() {
    List<String> terms = new ArrayList<>(List.of(choose(PRICES), "(1 / f)"));
    if (random.nextBoolean()) {
      terms.add(choose(List.of("last(p.fx)", "latest(p.fx, 5m)", "split_invariant(last(p.fx))")));
      return formatFlow(HEADER, generateProduct(terms), "a");
    }
    return formatFlow(HEADER, generateProduct(terms), generateProduct(terms));
  }

  /** Generates a flow with {@code adjust} statements, which rarely applies the factor again. */
  String generateDeclaredFlow() {
    List<String> terms = new ArrayList<>(List.of(choose(PRICES)));
    if (random.nextBoolean()) {
      terms.add(
          choose(
              List.of(
                  "split_invariant(last(p.fx))",
                  "split_invariant(latest(p.fx, 5m))",
                  "last(p.fx)",
                  "(1 / f)")));
    }
    return formatFlow(HEADER + DECLARATIONS, generateProduct(terms), generateProduct(terms));
  }

  private String formatFlow(String header, String price, String earlierPrice) {
    // The ratio of two keys' prices is no return.
    boolean hasOtherKey = (price + earlierPrice).contains("at_key");
    return "%slet a = %s\nlet b = %s\n%s\noutput has_row = count(p.fx)"
        .formatted(header, price, hasOtherKey ? "a" : earlierPrice, choose(RETURNS));
  }

  private String generateProduct(List<String> terms) {
    List<String> shuffled = new ArrayList<>(terms);
    Collections.shuffle(shuffled, random);
    return shuffled.stream()
        .map(this::wrapRandomly)
        .reduce((x, y) -> wrapRandomly(choose(PRODUCTS).replace("X", x).replace("Y", y)))
        .orElseThrow();
  }

  private String wrapRandomly(String expression) {
    return random.nextInt(3) == 0
        ? wrapRandomly(choose(WRAPPERS).replace("X", expression))
        : expression;
  }

  private String choose(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
