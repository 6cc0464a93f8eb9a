package io.fenceline.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.kernel.Workspace;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.kernel.series.WindowKernel;
import io.fenceline.flow.operator.Options;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PluginKernelsTest {
  private static final int KEY_COUNT = 1_000;
  private static final int BAR_COUNT = 900;

  /** A value is its key times its age. Every third key has a null at age 5. */
  private static final class TestHistory implements History, Workspace {
    @Override
    public int getArgumentCount() {
      return 1;
    }

    @Override
    public double[] getRow(int argument, int age) {
      return createRow(key -> key % 3 == 0 && age == 5 ? Double.NaN : key * age);
    }

    @Override
    public int getCount() {
      return KEY_COUNT;
    }

    @Override
    public double[] allocateRow() {
      return new double[KEY_COUNT];
    }
  }

  @Test
  void callsKeysWithEnoughObservationsOldestBarFirstInSeveralBatches(@TempDir Path directory)
      throws IOException {
    WindowKernel kernel =
        PluginJar.verifyJar(TestPlugins.buildTimeSeries(directory, "return k / (x[0] - 899);"))
            .createDefinitions()
            .getFirst()
            .createKernel(
                new Options(Map.of("n", BAR_COUNT, "min_count", BAR_COUNT, "k", 2)),
                WindowKernel.class);
    var history = new TestHistory();
    double[] result = history.allocateRow();

    kernel.apply(history, result, history);

    // The operator returns an infinity for key 1.
    assertThat(result)
        .isEqualTo(
            createRow(key -> key % 3 == 0 || key == 1 ? Double.NaN : 2.0 / (899 * (key - 1))));
  }

  private static double[] createRow(IntToDoubleFunction valueOfKey) {
    return IntStream.range(0, KEY_COUNT).mapToDouble(valueOfKey).toArray();
  }
}
