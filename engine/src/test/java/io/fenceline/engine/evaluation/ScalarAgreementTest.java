package io.fenceline.engine.evaluation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.Evaluator;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.staged.StagedPlan;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.scalar.ScalarKernels;
import io.fenceline.flow.kernel.series.KernelWarmUp;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.generator.OperatorCases;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the scalar translations of the kernels with the vector kernels, bit for bit. */
class ScalarAgreementTest {
  private static final int KEY_COUNT = 45;
  private static final int FIRST_WINDOW = 110;
  private static final int WINDOW_COUNT = 6;
  private static final int WINDOW_BAR_COUNT = 3;

  @Test
  void eachOperatorGivesEqualBitsByRowsAndInStages() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "--add-modules=jdk.incubator.vector",
                "-Dfenceline.root=" + System.getProperty("fenceline.root"),
                "-cp",
                System.getProperty("java.class.path"),
                ScalarProcess.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<String> expected = describeResults();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(output.lines()).containsExactlyElementsOf(expected);
  }

  /** Prints {@link #describeResults} with the scalar kernels. */
  static final class ScalarProcess {
    private ScalarProcess() {}

    public static void main(String[] arguments) {
      ScalarKernels.installUnlessOptimized();
      assertThat(Lanes.IS_WIDE).isFalse();
      KernelWarmUp.runKernels();
      describeResults().forEach(System.out::println);
    }
  }

  private static List<String> describeResults() {
    return OperatorCases.listCases()
        .filter(name -> !name.endsWith(".flow"))
        .map(expression -> {
          Plan plan =
              OperatorCases.compileCase(
                  "ts_sum(%s, 4, min_count = 1)".formatted(expression), WINDOW_BAR_COUNT);
          var bars =
              new RandomBars(
                  plan,
                  KEY_COUNT,
                  (FIRST_WINDOW + WINDOW_COUNT + 1) * WINDOW_BAR_COUNT,
                  new SplittableRandom(expression.hashCode()));
          return "%s %s %s"
              .formatted(
                  expression,
                  hashResults(StagedPlan.withoutStages(plan), bars),
                  hashResults(StagedPlan.withLimits(plan, 1_000, 64), bars));
        })
        .toList();
  }

  private static int hashResults(StagedPlan plan, RandomBars bars) {
    int hash = 0;
    int endWindow = FIRST_WINDOW + WINDOW_COUNT;
    try (var evaluator =
        Evaluator.createStaged(
            plan, bars.createBatchSource(), new StateCursor(), endWindow - 1, JobRunner.SERIAL)) {
      for (int window = FIRST_WINDOW; window < endWindow; window++) {
        WindowResult result = evaluator.evaluateWindow(window);
        hash = 31 * hash + Arrays.deepHashCode(result.columns());
      }
    }
    return hash;
  }
}
