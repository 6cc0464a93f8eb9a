package io.fenceline.plugin;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.kernel.FailureKernels;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The parent's end of a {@link PluginHost} or {@link PythonSandbox}. One thread uses it at a time.
 * Pipe I/O cannot be interrupted, so a watchdog thread kills a process that sends no heartbeat
 * during a batch.
 */
final class PluginProcess implements AutoCloseable {

  /** The exit status that -XX:+ExitOnOutOfMemoryError uses. */
  private static final int OUT_OF_MEMORY_STATUS = 3;

  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(60);

  /** The timeout counts checks, so that a pause of both processes uses only one. */
  private static final int CHECKS_PER_TIMEOUT = 60;

  private final PluginCode code;
  private final Process process;
  private final DataOutputStream output;
  private final DataInputStream input;
  private final AtomicInteger checkCountSinceHeartbeat = new AtomicInteger();
  private boolean hasSentCode;
  private volatile boolean isExecuting;

  PluginProcess(PluginCode code, Process process) {
    this(code, process, HEARTBEAT_TIMEOUT);
  }

  PluginProcess(PluginCode code, Process process, Duration heartbeatTimeout) {
    this.code = code;
    this.process = process;
    output = new DataOutputStream(process.getOutputStream());
    input = new DataInputStream(process.getInputStream());
    Thread.ofPlatform()
        .daemon()
        .name("plugin-watchdog")
        .start(() -> watchHeartbeats(heartbeatTimeout));
  }

  boolean canRun(PluginCode other) {
    return code.getId().equals(other.getId()) && process.isAlive();
  }

  /**
   * Runs {@code batch}. A call that throws gives a failure value of {@link FailureKernels}. After
   * any exception the process must be closed.
   *
   * @throws IOException if the process ended for a reason other than the operator
   */
  <R> R executeBatch(PluginCall<R> batch) throws IOException, InterruptedException {
    checkCountSinceHeartbeat.set(0);
    isExecuting = true;
    try {
      return exchangeMessages(batch);
    } finally {
      isExecuting = false;
    }
  }

  private void watchHeartbeats(Duration timeout) {
    try {
      while (!process.waitFor(timeout.dividedBy(CHECKS_PER_TIMEOUT))) {
        if (isExecuting && checkCountSinceHeartbeat.incrementAndGet() > CHECKS_PER_TIMEOUT) {
          // Unlike close, this leaves the pipes open, so the caller reports the exit status.
          process.toHandle().destroyForcibly();
        }
      }
    } catch (InterruptedException _) {
      close();
    }
  }

  private <R> R exchangeMessages(PluginCall<R> batch) throws IOException, InterruptedException {
    try {
      sendCall(batch);
    } catch (IOException _) {
      // The process has exited. Its last message or its exit status says why.
    }
    int tag = input.read();
    for (; tag == PluginHost.HEARTBEAT; tag = input.read()) {
      checkCountSinceHeartbeat.set(0);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    if (tag == PluginHost.RESULT) {
      return batch.readResult(input);
    }
    if (tag != PluginHost.FAILURE && process.waitFor() != OUT_OF_MEMORY_STATUS) {
      throw new IOException("exit status " + process.exitValue());
    }
    String reason =
        tag == PluginHost.FAILURE
            ? input.readUTF()
            : "exhausted its heap of %s MiB".formatted(JavaSandbox.HEAP_MEBIBYTES);
    throw new FencelineException(ErrorCode.OPERATOR_FAILED, batch.describeFailure(reason));
  }

  private void sendCall(PluginCall<?> call) throws IOException {
    if (!hasSentCode) {
      code.writeCode(output);
      hasSentCode = true;
    }
    call.writeTo(output);
    output.flush();
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}
