package io.fenceline.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;

/** Compiles a class {@code sample.Sample} into a plug-in jar. */
final class TestPlugins {
  static final String CLASS_NAME = "sample.Sample";

  private TestPlugins() {}

  /** Builds a time-series operator from a method body, which reads {@code x} and {@code k}. */
  static byte[] buildTimeSeries(Path directory, String body) throws IOException {
    return buildJar(
        directory,
        """
        @Operator(name = "sample", options = "k")
        public class Sample implements TimeSeriesOperator {
          public double computeValue(double[][] arguments, double[] options) {
            double[] x = arguments[0];
            double k = options[0];
            %s
          }
        }
        """
            .formatted(body));
  }

  static byte[] buildJar(Path directory, String declaration) throws IOException {
    Path source =
        Files.writeString(
            directory.resolve("Sample.java"),
            "package sample; import io.fenceline.spi.*; import java.util.*; " + declaration);
    Path jar = directory.resolve("sample.jar");
    runTool("javac", "-proc:none", "-d", directory.toString(), source.toString());
    runTool("jar", "cf", jar.toString(), "-C", directory.toString(), "sample");
    return Files.readAllBytes(jar);
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
