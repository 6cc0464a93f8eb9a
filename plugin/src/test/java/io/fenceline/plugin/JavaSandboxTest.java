package io.fenceline.plugin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Skips the bytecode check, so that the sandbox is the only barrier. */
class JavaSandboxTest {
  private static final String HAS_BUBBLEWRAP =
      "io.fenceline.plugin.PythonPluginTest#isBubblewrapInstalled";
  private static final JavaSandbox CONFINED = new JavaSandbox("/usr/bin/bwrap", true);
  private static final JavaSandbox UNCONFINED = new JavaSandbox("/absent/bwrap", false);

  @TempDir Path directory;

  @ParameterizedTest
  @EnabledIf(HAS_BUBBLEWRAP)
  @ValueSource(
      strings = {
        "Files.readString(Path.of(FILE));",
        "Files.writeString(Path.of(FILE + \".new\"), \"1\");",
        "new java.net.Socket(java.net.InetAddress.getLoopbackAddress(), PORT).close();",
        "new ProcessBuilder(System.getProperty(\"java.home\") + \"/bin/java\", \"--version\").start().waitFor();"
      })
  void hidesTheFilesAndServersOfTheNode(String statement) throws Exception {
    Path file = Files.writeString(directory.resolve("secret"), "1");
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      TestPlugins.buildTimeSeries(
          directory,
          "try { %s return 1; } catch (Exception | LinkageError e) { return 0; }"
              .formatted(statement)
              .replaceAll("\\b(Files|Path)\\.", "java.nio.file.$1.")
              .replace("FILE", '"' + file.toString() + '"')
              .replace("PORT", Integer.toString(server.getLocalPort())));

      assertThat(callUnverifiedOperator(CONFINED, 0)).containsExactly(0);
      assertThat(callUnverifiedOperator(UNCONFINED, 0)).containsExactly(1);
    }
  }

  @Test
  @EnabledIf(HAS_BUBBLEWRAP)
  void givesTheSameResultsAsAnUnconfinedProcess() throws Exception {
    TestPlugins.buildTimeSeries(
        directory,
        "return new Random(7).doubles(500).map(y -> StrictMath.pow(y, x[0])).sorted().sum();");
    double[] values = new SplittableRandom(1).doubles(2_000).toArray();

    assertThat(callUnverifiedOperator(CONFINED, values))
        .containsExactly(callUnverifiedOperator(UNCONFINED, values));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/absent/bwrap", "false"})
  void runsUnconfinedWithoutAWorkingBubblewrapUnlessItIsRequired(String executable)
      throws Exception {
    TestPlugins.buildTimeSeries(directory, "return 2 * x[0];");

    assertThat(callUnverifiedOperator(new JavaSandbox(executable, false), 4)).containsExactly(8);
    assertThatThrownBy(new JavaSandbox(executable, true)::startHost)
        .hasMessageContaining(JavaSandbox.REQUIREMENT_VARIABLE);
  }

  @Test
  void isRequiredUnlessTheOperatorTurnsThatOff() {
    assertThat(JavaSandbox.isRequired(Map.of())).isTrue();
    for (String value : List.of("", "1", "0")) {
      assertThat(JavaSandbox.isRequired(Map.of(JavaSandbox.REQUIREMENT_VARIABLE, value)))
          .isEqualTo(!value.equals("0"));
    }
  }

  private double[] callUnverifiedOperator(JavaSandbox sandbox, double... values)
      throws IOException {
    Process process = sandbox.startHost();
    try {
      var output = new DataOutputStream(process.getOutputStream());
      output.writeInt(1);
      output.writeUTF(TestPlugins.CLASS_NAME);
      CallBatch.writeBytes(output, Files.readAllBytes(directory.resolve("sample/Sample.class")));
      var call =
          new JarCall(
              new CallBatch(TestPlugins.CLASS_NAME, new double[] {5}, new double[][] {values}, 1));
      call.writeTo(output);
      output.flush();
      var input = new DataInputStream(process.getInputStream());
      int tag = input.read();
      while (tag == PluginHost.HEARTBEAT) {
        tag = input.read();
      }
      assertThat(tag).isEqualTo(PluginHost.RESULT);
      return call.readResult(input);
    } finally {
      process.destroyForcibly();
    }
  }
}
