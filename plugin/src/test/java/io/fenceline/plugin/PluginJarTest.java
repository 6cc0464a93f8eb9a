package io.fenceline.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.flow.operator.LanguageVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PluginJarTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return System.nanoTime();                                           | java.lang.System.nanoTime
          return java.time.Instant.now().getNano();                           | java.time.Instant.now
          return Math.random();                                               | java.lang.Math.random
          return new Random().nextDouble();                                   | java.util.Random.<init>
          return Arrays.stream(x).max().orElseGet(Math::random);              | java.lang.Math.random
          System.out.println(); return 0;                                     | java.lang.System.out
          return new java.io.File("sample").length();                         | java.io.File
          new Thread(() -> {}).start(); return 0;                             | java.lang.Thread
          return Arrays.stream(x).parallel().sum();                           | DoubleStream.parallel
          return Integer.getInteger("sample");                                | Integer.getInteger
          return new SplittableRandom(1).nextDouble();                        | Use Random with a seed
          return new Random(1).nextDouble(2);                                 | scale nextDouble()
          return new PriorityQueue<Double>().size();                          | Sort a list
          return Arrays.stream(x).summaryStatistics().getSum();               | Use DoubleStream.sum
          return Arrays.stream(x).boxed().distinct().count();                 | a stream of numbers
          return hashCode();                                                  | hashCode
          return Double.valueOf("1" + x);                                     | String.valueOf
          return Set.of(1, 2).iterator().next();                              | java.util.Set.of
          return Sample.class.equals(x) ? 1 : 0;                              | uses reflection
          class Counter { static int count; } return 0;                       | mutable static state in the field count
          class Cache { static final double[] X = {0}; } return 0;            | mutable static state in the field X
          class Seedless extends Random {} return 0;                          | extends java.util.Random
          class Native { native void run(); } return 0;                       | is a native method
          try { return x[0]; } catch (StackOverflowError e) { return 0; }     | exhausted stack or heap
          """)
  void refusesNondeterministicBytecode(String body, String expected) throws IOException {
    assertRefused(TestPlugins.buildTimeSeries(directory, body), expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          public                                          | no class with the annotation
          @Operator(name = "sample")                      | must be public
          @Operator(name = "ts_mean") public              | already in use
          @Operator(name = "sample", options = "n") public | reserved or repeated name
          """)
  void refusesInvalidDeclaration(String modifiers, String expected) throws IOException {
    assertRefused(
        TestPlugins.buildJar(
            directory,
            modifiers
                + " class Sample implements TimeSeriesOperator { public double computeValue(double[][] x, double[] k) { return 0; } }"),
        expected);
  }

  @Test
  void acceptsUnspecifiedMethodInAStoredFlow() throws IOException {
    byte[] jar =
        TestPlugins.buildTimeSeries(directory, "return new SplittableRandom(1).nextDouble();");

    assertThat(PluginJar.verifyJar(jar, LanguageVersion.V1).createDefinitions()).hasSize(1);
  }

  @Test
  void refusesOversizedAndCorruptJars() throws IOException {
    assertRefused(new byte[PluginJar.MAX_JAR_BYTES + 1], "the limit is 262144");
    assertRefused(zipClassFile(new byte[50_000_000]), "expands to more than");
    assertRefused(zipClassFile(new byte[100]), "not a valid jar");
  }

  private static byte[] zipClassFile(byte[] content) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.putNextEntry(new ZipEntry("Sample.class"));
      zip.write(content);
    }
    return bytes.toByteArray();
  }

  private static void assertRefused(byte[] jar, String expected) {
    assertThatThrownBy(() -> PluginJar.verifyJar(jar))
        .hasMessageContaining(expected)
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OPERATOR_REJECTED);
  }
}
