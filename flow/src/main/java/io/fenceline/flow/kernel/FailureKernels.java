package io.fenceline.flow.kernel;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ValueColumn;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The kernels of failure checks. A <em>flag</em> is null, or a positive number where a check fails.
 *
 * <p>A fallible kernel reports a failed call as a <em>failure value</em>: one of 2^32 reserved
 * finite numbers, so that it passes through rows and columns unchanged. Thread-safe.
 */
public final class FailureKernels {
  /** The high 32 bits of a failure value, near -1.2e308. The low bits are a message's hash. */
  private static final int FAILURE_PREFIX = 0xffe5_a3c9;

  private static final int MAX_MESSAGE_COUNT = 4_096;

  private static final String DROPPED_POSITION_MESSAGE =
      "cs_optimize has no weight for a key that has a previous position: one of its arguments is null, or its specific variance is 0. To hold the position, fill the arguments with ffill or coalesce, and set lower and upper to it. If it is sold, pass 0 for it, as in previous = if(is_null(alpha), 0, prior(w))";

  /** The messages of this process's recent failure values, least recently used first. */
  private static final SequencedMap<Double, String> MESSAGES_BY_FLAG = new LinkedHashMap<>();

  private FailureKernels() {}

  /** Returns the failure value for {@code message}. */
  public static double encodeFailure(String message) {
    int hash = ByteBuffer.wrap(ContentHash.of(message).toBytes()).getInt();
    double value =
        Double.longBitsToDouble(
            ((long) FAILURE_PREFIX << Integer.SIZE) | Integer.toUnsignedLong(hash));
    synchronized (MESSAGES_BY_FLAG) {
      MESSAGES_BY_FLAG.putLast(toFlag(value), message);
      if (MESSAGES_BY_FLAG.size() > MAX_MESSAGE_COUNT) {
        MESSAGES_BY_FLAG.pollFirstEntry();
      }
    }
    return value;
  }

  /** Finds the message of a failure value's flag, if this process has recently encoded it. */
  public static Optional<String> findMessage(double flag) {
    synchronized (MESSAGES_BY_FLAG) {
      return Optional.ofNullable(MESSAGES_BY_FLAG.get(flag));
    }
  }

  public static boolean isFailure(double value) {
    return (int) (Double.doubleToRawLongBits(value) >> Integer.SIZE) == FAILURE_PREFIX;
  }

  /** Returns the flag of a failure value. */
  public static double toFlag(double failure) {
    return 1.0 + Integer.toUnsignedLong((int) Double.doubleToRawLongBits(failure));
  }

  /** Replaces each failure value with null. */
  public static void removeFailures(double[][] arguments, double[] result, int count) {
    double[] values = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = isFailure(values[index]) ? Double.NaN : values[index];
    }
  }

  public static void flagFailures(double[][] arguments, double[] result, int count) {
    double[] values = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = isFailure(values[index]) ? toFlag(values[index]) : Double.NaN;
    }
  }

  /** Flags the values to which more than one int64 is rounded. */
  public static void flagRoundedIntegers(double[][] arguments, double[] result, int count) {
    double[] values = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = Math.abs(values[index]) >= ValueColumn.EXACT_INTEGER_LIMIT ? 1 : Double.NaN;
    }
  }

  /** Fails for each position of a key to which {@code cs_optimize} has given no weight. */
  public static void failDroppedPositions(double[][] arguments, double[] result, int count) {
    double[] positions = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] =
          Math.abs(positions[index]) > 0 ? encodeFailure(DROPPED_POSITION_MESSAGE) : Double.NaN;
    }
  }

  /** Returns the first argument where the second is not null. */
  public static void keepIfPresent(double[][] arguments, double[] result, int count) {
    double[] flags = arguments[0];
    double[] values = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = flags[index] + values[index] * 0.0;
    }
  }
}
