package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @TempDir private Path directory;
  private final ByteArrayOutputStream stdout = new ByteArrayOutputStream();
  private final ByteArrayOutputStream stderr = new ByteArrayOutputStream();

  private int runCommand(String commandLine) {
    var terminal =
        new Terminal(
            InputStream.nullInputStream(), stdout, new PrintStream(stderr, true, UTF_8), false);
    return Main.execute(
        terminal, commandLine.isEmpty() ? new String[0] : commandLine.split(" ", -1));
  }

  @Test
  void everyCommandHasHelpAndIsInTheManual() throws IOException {
    String manual =
        Files.readString(Path.of(System.getProperty("fenceline.root"), "docs", "cli.md"));

    for (String name : CommandTable.listCommandNames()) {
      assertThat(runCommand(name + " --help")).as(name).isZero();
      assertThat(stdout.toString(UTF_8)).contains("Usage: fenceline " + name);
    }
    assertThat(CommandTable.listCommandNames())
        .filteredOn(name -> !manual.contains("`" + name))
        .as("commands that docs/cli.md lacks")
        .isEmpty();
  }

  @Test
  void completesEveryCommand() {
    assertThat(runCommand("completion")).isZero();
    assertThat(stdout.toString(UTF_8)).contains("_picocli_fenceline_results_get", "--follow");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                 | Usage: fenceline
          runs                               | Usage: fenceline runs
          reslts get x                       | Did you mean: fenceline results
          results get                        | Missing required parameter: 'RUN'
          results get x --format xml         | --format
          run a.flow --from 2024-01-01T10:00 | expected a date or a time with an offset
          run a.flow --snapshot abc          | expected 64 hexadecimal digits
          run a.flow --param n=NaN           | 'NaN' is not a number
          run absent.flow                    | absent.flow does not exist
          calendar add X absent.csv          | error: [NOT_FOUND] No such file or directory: absent.csv
          """)
  void reportsAMistakeOnStderrWithExitCodeTwo(String commandLine, String expectedMessage) {
    assertThat(runCommand(commandLine)).isEqualTo(2);
    assertThat(stderr.toString(UTF_8))
        .contains(expectedMessage)
        .doesNotContain("Exception", "\tat ");
    assertThat(stdout.size()).isZero();
  }

  @Test
  void saysHowToStartAClusterIfThereIsNoConfiguration() {
    assertThat(runCommand("--config " + directory.resolve("absent.json") + " runs list"))
        .isEqualTo(1);
    assertThat(stderr.toString(UTF_8)).contains("fenceline cluster up");
  }

  @Test
  void doesNotPrintTheTokenOfAMalformedConfiguration() throws IOException {
    Path file = Files.writeString(directory.resolve("client.json"), "{\"token\": topsecret}");

    assertThat(runCommand("runs list --config=" + file)).isEqualTo(2);
    assertThat(stderr.toString(UTF_8)).contains("client.json").doesNotContain("topsecret");
  }

  @Test
  void refusesArgumentThatTheLocaleCouldNotDecode() {
    assertThat(
            runCommand(
                "--config "
                    + directory.resolve("absent.json")
                    + " results get x --key NESTL\uFFFD"))
        .isEqualTo(2);
    assertThat(stderr.toString(UTF_8)).contains("LC_ALL=C.UTF-8");
  }
}
