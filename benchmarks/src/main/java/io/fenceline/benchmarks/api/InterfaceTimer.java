package io.fenceline.benchmarks.api;

import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;

/** Times operations through the Java client, curl and the command line. */
final class InterfaceTimer {
  private final Map<String, ClientInterface> interfaces = new LinkedHashMap<>();
  private final int repeatCount;

  /** The timed part of an operation. */
  interface Operation<T> {
    T call(ClientInterface client) throws IOException;
  }

  InterfaceTimer(TestCluster cluster, int repeatCount) {
    this.repeatCount = repeatCount;
    interfaces.put("java", new JavaInterface(cluster.getClient()));
    interfaces.put("curl", new CurlInterface(cluster));
    interfaces.put("cli", new CliInterface(cluster.getDirectory().getClientConfigFile()));
  }

  /** Alternates between the interfaces, and prints each one's median and range in milliseconds. */
  <T> void measureOperation(String name, Operation<T> operation, Predicate<T> isCorrect)
      throws IOException {
    var millisByInterface = new LinkedHashMap<String, double[]>();
    for (int index = 0; index < repeatCount; index++) {
      for (Map.Entry<String, ClientInterface> entry : interfaces.entrySet()) {
        long startNanos = System.nanoTime();
        T result = operation.call(entry.getValue());
        millisByInterface.computeIfAbsent(entry.getKey(), _ -> new double[repeatCount])[index] =
            (System.nanoTime() - startNanos) / 1e6;
        if (!isCorrect.test(result)) {
          throw new IllegalStateException(
              "%s through %s gave a wrong result: %s".formatted(name, entry.getKey(), result));
        }
      }
    }
    System.out.printf("%-16s", name.toLowerCase(Locale.ROOT));
    millisByInterface.forEach((interfaceName, millis) -> {
      Arrays.sort(millis);
      System.out.printf(
          Locale.ROOT,
          "  %s %.0f ms (%.0f to %.0f)",
          interfaceName,
          millis[repeatCount / 2],
          millis[0],
          millis[repeatCount - 1]);
    });
    System.out.println();
  }
}
