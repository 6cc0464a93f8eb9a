package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.syntax.CompileException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every input either compiles or gives a positioned {@link CompileException}. */
class CompilerFuzzTest {
  private static final int CASE_COUNT = Integer.getInteger("fenceline.fuzzCaseCount", 30_000);
  private static final String VALID_FLOW =
      """
      flow fuzz
      input trades keys ["A", "B"]
      input quotes as q
      calendar TEST
      bar 1m
      window 5m
      delay 2s
      param n = 30 # comment
      let c = ffill(last(trades.price, where = trades.in_session and not trades.venue == "D"), 10)
      let scale(x, k) = -x / ts_std(x, k * 2, min_count = 1, scope = "session")
      output a = cs_slope(c, [scale(c, n), null], 2, by = latest(trades.venue, 4d))
      output b = coalesce(sum(previous(trades.size, 1h) >= asof(q."Bid Price", 1m)), at_key(c, "A"), 1e3)
      filter c > .5
      """;
  private static final List<String> TOKENS =
      Pattern.compile("\"[^\"]*\"|\\w+|(?s).")
          .matcher(VALID_FLOW)
          .results()
          .map(MatchResult::group)
          .toList();
  private static final List<String> REPLACEMENTS =
      Stream.of(
              TOKENS,
              OperatorCatalog.getDefinitions().stream().map(OperatorDefinition::getName).toList(),
              List.of(
                  "0",
                  "0s",
                  "1ms",
                  "36600d",
                  "1e999",
                  "1e308",
                  "99999999999999999999d",
                  "\"",
                  "\\",
                  "\r",
                  "\0",
                  "[]",
                  "include",
                  "plugin"))
          .flatMap(List::stream)
          .toList();

  @Test
  void mutatedFlowsNeverCrashTheCompiler() {
    int compiledCount = 0;
    for (long seed = 0; seed < CASE_COUNT; seed++) {
      String text = mutateFlow(new SplittableRandom(seed));
      try {
        TestFlows.compileText(text);
        compiledCount++;
      } catch (CompileException e) {
        assertThat(e.getLine()).as("seed=%s", seed).isBetween(1, text.split("\n", -1).length);
      } catch (RuntimeException | StackOverflowError e) {
        throw new AssertionError("seed=%s\n%s".formatted(seed, text), e);
      }
    }
    assertThat(compiledCount).isBetween(CASE_COUNT / 100, CASE_COUNT / 2);
  }

  private static String mutateFlow(SplittableRandom random) {
    List<String> tokens = new ArrayList<>(TOKENS);
    do {
      int index = random.nextInt(tokens.size());
      String replacement = REPLACEMENTS.get(random.nextInt(REPLACEMENTS.size()));
      switch (random.nextInt(8)) {
        case 0 -> tokens.set(index, "");
        case 1 -> tokens.add(index, replacement);
        case 2 ->
            tokens.add(
                index, Character.toString(random.nextInt(random.nextBoolean() ? 128 : 0x11000)));
        case 3 -> tokens.subList(index + 1, tokens.size()).clear();
        case 4 -> tokens.add(index, replacement.repeat(random.nextInt(500)));
        default -> tokens.set(index, replacement);
      }
    } while (random.nextInt(3) == 0);
    return String.join("", tokens);
  }
}
