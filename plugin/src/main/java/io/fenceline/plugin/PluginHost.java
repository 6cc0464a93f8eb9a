package io.fenceline.plugin;

import io.fenceline.spi.CrossSectionOperator;
import io.fenceline.spi.TimeSeriesOperator;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The main class of the child process that runs one jar's operators. It reads the classes and then
 * {@link CallBatch}es from stdin, answers on stdout, and exits at a limit or with its parent.
 *
 * <p>Its class path holds only this module and the SPI.
 */
final class PluginHost {
  /** The tag of a batch's values, which the messages of its failed calls follow. */
  static final int RESULT = 1;

  /** The tag of a message that describes a failure which ends the process. */
  static final int FAILURE = 2;

  /** Sent while a batch runs, so that the parent can notice its own interruption. */
  static final int HEARTBEAT = 3;

  /** The argument that installs the {@link SeccompFilter}. */
  static final String FILTER_FLAG = "--filter-system-calls";

  /** CPU time and not elapsed time, so that a paused or overloaded machine fails no run. */
  private static final Duration CALL_CPU_LIMIT = Duration.ofSeconds(2);

  private static final Duration WATCHDOG_PERIOD = Duration.ofMillis(200);
  private static final int MAX_MESSAGE_LENGTH = 500;

  /** Further exceptions of a batch are reported without their text, which bounds the memory. */
  private static final int MAX_MESSAGE_COUNT = 256;

  private final DataInputStream input = new DataInputStream(System.in);
  private final DataOutputStream output =
      new DataOutputStream(new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)));
  private final PluginClassLoader loader = new PluginClassLoader();
  private final AtomicLong callCount = new AtomicLong();
  private volatile boolean busy = true;

  private PluginHost() {}

  public static void main(String[] arguments) {
    if (Arrays.asList(arguments).contains(FILTER_FLAG)) {
      SeccompFilter.installFilter();
    }
    var host = new PluginHost();
    long threadId = Thread.currentThread().threadId();
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> host.exitWithFailure(describeFailure(failure, true)));
    Thread.ofPlatform().daemon().start(() -> host.watchCalls(threadId));
    try {
      host.serveBatches();
    } catch (IOException _) {
      Runtime.getRuntime().halt(0); // The parent closed the pipes.
    } catch (ReflectiveOperationException e) {
      host.exitWithFailure(describeFailure(e, true));
    }
  }

  private void serveBatches() throws IOException, ReflectiveOperationException {
    loader.initializeClasses(input);
    while (true) {
      busy = false;
      CallBatch batch = CallBatch.readFrom(input);
      busy = true;
      CallResults results = executeBatch(batch);
      synchronized (output) {
        output.write(RESULT);
        results.writeTo(output);
        output.flush();
      }
    }
  }

  private CallResults executeBatch(CallBatch batch) throws ReflectiveOperationException {
    var constructor = loader.loadClass(batch.className()).getConstructor();
    int resultLength =
        TimeSeriesOperator.class.isAssignableFrom(constructor.getDeclaringClass())
            ? 1
            : batch.callLength();
    int callCountOfBatch = batch.columns()[0].length / batch.callLength();
    var results = new CallResults(new double[callCountOfBatch * resultLength], new HashMap<>());
    for (int call = 0; call < callCountOfBatch; call++) {
      String failure = null;
      try {
        double[] values = executeCall(constructor, batch, call);
        if (values != null && values.length == resultLength) {
          System.arraycopy(values, 0, results.values(), call * resultLength, resultLength);
        } else {
          failure = "did not return one value for each of the %s members".formatted(resultLength);
        }
      } catch (InvocationTargetException | RuntimeException | StackOverflowError e) {
        // Any other error can leave a class unusable.
        if (e.getCause() instanceof Error error && !(error instanceof StackOverflowError)) {
          throw e;
        }
        failure = describeFailure(e, results.failedIndexes().size() < MAX_MESSAGE_COUNT);
      }
      if (failure != null) {
        results.addFailure(failure, call * resultLength, resultLength);
      }
    }
    return results;
  }

  private double @Nullable [] executeCall(Constructor<?> constructor, CallBatch batch, int call)
      throws ReflectiveOperationException {
    int start = call * batch.callLength();
    int end = start + batch.callLength();
    double[][] arguments = new double[batch.columns().length][];
    Arrays.setAll(arguments, index -> Arrays.copyOfRange(batch.columns()[index], start, end));
    callCount.incrementAndGet();
    Object operator = constructor.newInstance();
    return operator instanceof TimeSeriesOperator timeSeries
        ? new double[] {timeSeries.computeValue(arguments, batch.options().clone())}
        : ((CrossSectionOperator) operator).computeValues(arguments, batch.options().clone());
  }

  private void watchCalls(long threadId) {
    long observedCallCount = -1;
    long startCpuNanos = 0;
    try {
      while (true) {
        Thread.sleep(WATCHDOG_PERIOD);
        if (busy) {
          long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(threadId);
          if (observedCallCount != callCount.get()) {
            observedCallCount = callCount.get();
            startCpuNanos = cpuNanos;
          } else if (cpuNanos - startCpuNanos > CALL_CPU_LIMIT.toNanos()) {
            exitWithFailure(
                "did not return within %s s of CPU time".formatted(CALL_CPU_LIMIT.toSeconds()));
          }
          synchronized (output) {
            output.write(HEARTBEAT);
            output.flush();
          }
        }
      }
    } catch (IOException | InterruptedException _) {
      Runtime.getRuntime().halt(0); // The parent closed the pipes.
    }
  }

  private static String describeFailure(Throwable failure, boolean hasText) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    String text = hasText ? cause.toString() : cause.getClass().getName();
    return "threw "
        + text.substring(0, Math.min(text.length(), MAX_MESSAGE_LENGTH))
        + Arrays.stream(cause.getStackTrace())
            .filter(frame -> PluginClassLoader.NAME.equals(frame.getClassLoaderName()))
            .findFirst()
            .map(frame -> " at %s:%s".formatted(frame.getFileName(), frame.getLineNumber()))
            .orElse("");
  }

  private void exitWithFailure(String message) {
    synchronized (output) {
      try {
        output.write(FAILURE);
        output.writeUTF(message);
        output.flush();
      } catch (IOException _) {
        // The parent has exited, so nobody needs the message.
      } finally {
        Runtime.getRuntime().halt(1);
      }
    }
  }
}
