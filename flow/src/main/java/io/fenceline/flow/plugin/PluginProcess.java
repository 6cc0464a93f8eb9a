package io.fenceline.flow.plugin;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.spi.Operator;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The parent's end of a {@link PluginHost} process. One thread uses it at a time. */
final class PluginProcess implements AutoCloseable {
  private static final int HEAP_MEBIBYTES = 256;

  /** The exit status that -XX:+ExitOnOutOfMemoryError uses. */
  private static final int OUT_OF_MEMORY_STATUS = 3;

  private final ContentHash jarId;
  private final Process process;
  private final DataOutputStream output;
  private final DataInputStream input;
  private @Nullable Map<String, byte[]> unsentClasses;

  PluginProcess(PluginJar jar) throws IOException {
    var builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms8m",
            "-Xmx" + HEAP_MEBIBYTES + "m",
            "-XX:+UseSerialGC",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            // Stdout carries the protocol.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-cp",
            locateCode(PluginHost.class) + File.pathSeparator + locateCode(Operator.class),
            PluginHost.class.getName());
    // The locale decides how the JVM decodes the class path. Other variables can hold secrets.
    builder.environment().keySet().retainAll(Set.of("LANG", "LC_ALL", "LC_CTYPE"));
    jarId = jar.getId();
    unsentClasses = jar.getClasses();
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    output = new DataOutputStream(process.getOutputStream());
    input = new DataInputStream(process.getInputStream());
  }

  private static Path locateCode(Class<?> type) throws IOException {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }

  boolean canRun(PluginJar jar) {
    return jarId.equals(jar.getId()) && process.isAlive();
  }

  /**
   * Runs {@code batch}. After any exception the process must be closed.
   *
   * @throws IOException if the process ended for a reason other than the operator
   */
  double[] executeBatch(CallBatch batch) throws IOException, InterruptedException {
    try {
      sendBatch(batch);
    } catch (IOException _) {
      // The process has exited. Its last message or its exit status says why.
    }
    int tag = input.read();
    for (; tag == PluginHost.HEARTBEAT; tag = input.read()) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    if (tag == PluginHost.RESULT) {
      return CallBatch.readDoubles(input);
    }
    if (tag != PluginHost.FAILURE && process.waitFor() != OUT_OF_MEMORY_STATUS) {
      throw new IOException("exit status " + process.exitValue());
    }
    String reason =
        tag == PluginHost.FAILURE
            ? input.readUTF()
            : "exhausted its heap of %s MiB".formatted(HEAP_MEBIBYTES);
    throw new FencelineException(
        ErrorCode.OPERATOR_FAILED, "Operator %s %s".formatted(batch.className(), reason));
  }

  private void sendBatch(CallBatch batch) throws IOException {
    if (unsentClasses != null) {
      output.writeInt(unsentClasses.size());
      for (var entry : unsentClasses.entrySet()) {
        output.writeUTF(entry.getKey());
        CallBatch.writeBytes(output, entry.getValue());
      }
      unsentClasses = null;
    }
    batch.writeTo(output);
    output.flush();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
