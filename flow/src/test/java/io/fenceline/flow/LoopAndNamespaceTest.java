package io.fenceline.flow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.flow.plan.Plan;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loops and namespaces only abbreviate, so a flow has the id of its expansion. */
class LoopAndNamespaceTest {
  private static final String CLOSE = "let c = last(trades.price);";
  private static final Map<String, String> LIBRARIES =
      Map.of(
          "base.flow", "input trades\nbar 1m\nlet c = last(trades.price)",
          "fast.flow",
              "include \"base.flow\"\nlet n = 2\nlet smooth(x) = ts_mean(x, n)\nlet y = smooth(c)",
          "slow.flow", "include \"base.flow\" as base\nparam n = 9\nlet y = ts_mean(base.c, n)",
          "leaky.flow", "let y = c",
          "published.flow", "include \"base.flow\"\noutput y = c");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          for n in [2, 3];output m_{n} = ts_mean(c, n);end | output m_2 = ts_mean(c, 2);output m_3 = ts_mean(c, 3)
          let qs = [0.25, -1];for q in qs;let a{q} = c * q;output b{q} = a{q};end | output b0_25 = c * 0.25;output bminus_1 = c * -1
          for a in [1, 20];for b in [3];output y{a}x{b} = lag(c, a + b);end;end | output y1x3 = lag(c, 4);output y20x3 = lag(c, 23)
          for k in ["A.B"];let f{k}(x) = x - at_key(x, k);end;output y = fA_B(c) | output y = c - at_key(c, "A.B")
          for n in [];output z = c;end;let end = c;output y = end | output y = c
          let month(x) = x + month();output y = month(c) | output y = c + month()
          output y = cs_rank(c, by = [c > 1]) | output y = cs_rank(c, by = c > 1)
          """)
  void hasTheIdOfItsExpansion(String body, String expansion) {
    assertThat(TestFlows.compileBody(CLOSE + body).getFlowId())
        .isEqualTo(TestFlows.compileBody(CLOSE + expansion).getFlowId());
  }

  @Test
  void namespacesKeepEqualNamesApart() {
    Plan plan =
        compileWithLibraries(
            "include \"fast.flow\" as fast;include \"slow.flow\" as slow;let n = 5;let c = 7;output y = fast.y + slow.y + fast.smooth(c * n)",
            Map.of("slow.n", 4.0));
    Plan expanded =
        compileWithLibraries(
            "include \"base.flow\";output y = ts_mean(c, 2) + ts_mean(c, 4) + ts_mean(7 * 5, 2)",
            Map.of());

    assertThat(plan.getNodes()).isEqualTo(expanded.getNodes());
    assertThat(plan.getParameters()).isEqualTo(Map.of("slow.n", 4.0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          for n in [1];output y = c | The loop is never closed
          for n in [1];bar 1d;end | 'bar' cannot stand in a loop
          for n in 5;end | Expected a list
          for n in [1, 2];output y = c;end | already has a column 'y'
          for n in [c];output y{n} = c;end | must be a constant number
          output y{n} = c | 'n' is not the variable of an enclosing loop
          let l = [1,2,3,4,5,6,7,8,9,10];for a in l;for b in l;for d in l;for e in l;for f in l;end;end;end;end;end | expands to more than
          include "fast.flow" as fast;output z = y | Unknown name 'y'
          include "fast.flow" as fast;output z = fast.yy | Did you mean 'fast.y'
          include "fast.flow" as trades | 'trades' is already defined
          include "fast.flow" as a;include "slow.flow" as a | 'a' is already defined
          include "leaky.flow" as a | Unknown name 'c'
          include "published.flow" as a | cannot have the statement 'output'
          output y = cs_rank(c, by = []) | 'by' takes 1 to 8
          output y = cs_rank(c, by = [c, 1]) | by must be key-bound
          output y = c + sessions_left_in_month() | needs a calendar
          """)
  void refusesWithTheCause(String body, String message) {
    assertThatThrownBy(() -> compileWithLibraries("include \"base.flow\";" + body, Map.of()))
        .hasMessageContaining(message);
  }

  private static Plan compileWithLibraries(String body, Map<String, Double> parameters) {
    return TestFlows.compileSource(
            new FlowSource("main.flow", body.replace(';', '\n'), LIBRARIES), parameters)
        .plan();
  }
}
