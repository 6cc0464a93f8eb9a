package io.fenceline.benchmarks.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Codec;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** An executable and its first arguments. A call throws unless the process exits with 0. */
record Program(List<String> command) {
  /** Consumes a process's standard output. */
  interface OutputReader<T> {
    T readOutput(InputStream output) throws IOException;
  }

  static Stream<String> streamLines(InputStream output) {
    return new BufferedReader(new InputStreamReader(output, UTF_8)).lines();
  }

  JsonNode readJson(Object... arguments) throws IOException {
    byte[] output = runProcess(InputStream::readAllBytes, arguments);
    return Codec.getJsonMapper().readTree(output);
  }

  <T> T runProcess(OutputReader<T> reader, Object... arguments) throws IOException {
    var builder =
        new ProcessBuilder(
            Stream.concat(command.stream(), Stream.of(arguments).map(String::valueOf)).toList());
    builder.environment().remove("FENCELINE_JAVA_OPTIONS");
    Process process = builder.start();
    T result = reader.readOutput(process.getInputStream());
    String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(builder.command() + " failed: " + errors);
    }
    return result;
  }
}
