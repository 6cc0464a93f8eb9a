package io.fenceline.testing.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.cli.Main;
import io.fenceline.cli.Terminal;
import io.fenceline.core.Codec;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The outcome of one command line. */
public record CliResult(List<String> arguments, int exitCode, String stdout, String stderr) {
  /** Runs {@code fenceline} in this process, with the text form of each argument. */
  public static CliResult runCommand(InputStream stdin, List<?> arguments) {
    List<String> texts = arguments.stream().map(String::valueOf).toList();
    var stdout = new ByteArrayOutputStream();
    var stderr = new ByteArrayOutputStream();
    var terminal = new Terminal(stdin, stdout, new PrintStream(stderr, true, UTF_8), false);
    int exitCode = Main.execute(terminal, texts.toArray(String[]::new));
    return new CliResult(texts, exitCode, stdout.toString(UTF_8), stderr.toString(UTF_8));
  }

  /** Returns stdout without surrounding whitespace, or throws if the command failed. */
  public String requireOutput() {
    if (exitCode != 0) {
      throw new AssertionError(
          "fenceline %s exited with %d: %s"
              .formatted(String.join(" ", arguments), exitCode, stderr));
    }
    return stdout.strip();
  }

  /** Parses stdout, or throws if the command failed. */
  public JsonNode requireJson() {
    return Codec.getJsonMapper().readTree(requireOutput());
  }
}
