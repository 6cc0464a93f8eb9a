package io.fenceline.benchmarks.operators;

import io.fenceline.flow.model.Model;
import io.fenceline.flow.model.PredictionKernel;
import io.fenceline.flow.model.TreeScorers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Scores random rows with each ONNX file, or with {@link RandomNetwork}, on one thread, and prints
 * the rows a CPU-second.
 */
public final class NetworkBenchmark {
  private static final int ROW_COUNT = 3_000;
  private static final int BATCH_COUNT = 50;
  private static final int WARM_UP_COUNT = 10;
  private static final int INTERVAL_COUNT = 7;

  private NetworkBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length == 0) {
      for (String activation : List.of("Relu", "Tanh")) {
        var input = new ByteArrayInputStream(RandomNetwork.encodeFile(activation));
        System.out.println(activation + ": " + measureModel(Model.parseFile(input, null)));
      }
    } else if (arguments[0].equals("--help")) {
      System.err.println("Usage: NetworkBenchmark [FILE.onnx...]");
      System.exit(2);
    }
    for (String file : arguments) {
      try (InputStream input = Files.newInputStream(Path.of(file))) {
        System.out.println(file + ": " + measureModel(Model.parseFile(input, null)));
      }
    }
  }

  private static String measureModel(Model model) {
    Model.Encoded encoded = model.encode();
    var kernel =
        new PredictionKernel(
            _ -> encoded.text(),
            new TreeScorers(_ -> encoded.chunks().stream()),
            model.featureCount());
    var random = new SplittableRandom(1);
    double[][] columns = new double[1 + model.featureCount()][ROW_COUNT];
    for (int feature = 1; feature < columns.length; feature++) {
      Arrays.setAll(columns[feature], _ -> random.nextGaussian());
    }
    double[] scores = new double[ROW_COUNT];
    double[] rates = new double[WARM_UP_COUNT + INTERVAL_COUNT];
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (int interval = 0; interval < rates.length; interval++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      for (int batch = 0; batch < BATCH_COUNT; batch++) {
        kernel.apply(columns, scores, ROW_COUNT);
      }
      rates[interval] =
          1e9 * BATCH_COUNT * ROW_COUNT / (threads.getCurrentThreadCpuTime() - startNanos);
    }
    Arrays.sort(rates, WARM_UP_COUNT, rates.length);
    return "median %.0f, slowest %.0f rows a CPU-second; hash of the scores %08x"
        .formatted(
            rates[WARM_UP_COUNT + INTERVAL_COUNT / 2],
            rates[WARM_UP_COUNT],
            Arrays.hashCode(scores));
  }
}
