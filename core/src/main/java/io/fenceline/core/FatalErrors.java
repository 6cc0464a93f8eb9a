package io.fenceline.core;

/**
 * Halts a node that has lost a thread, or cannot start one. Every role survives a crash, but none
 * works correctly with a part of its threads. Thread-safe.
 */
public final class FatalErrors {
  public static final int HALT_EXIT_CODE = 70;

  /** {@code -XX:+ExitOnOutOfMemoryError} ignores the error with this message. */
  private static final String THREAD_START_MESSAGE = "unable to create native thread";

  private static volatile boolean isHaltEnabled;

  private FatalErrors() {}

  /** From now on, any uncaught {@link Throwable} and any failed thread start halt the process. */
  public static void enableHalt() {
    isHaltEnabled = true;
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::reportFailure);
  }

  /** Lets a shutdown finish, although it makes the threads of the closed services fail. */
  public static void disableHalt() {
    isHaltEnabled = false;
  }

  /** The code that catches such a failure cannot know what was left without its thread. */
  static void checkThreadStart(Throwable failure) {
    if (isHaltEnabled
        && failure instanceof OutOfMemoryError
        && String.valueOf(failure.getMessage()).contains(THREAD_START_MESSAGE)) {
      reportFailure(Thread.currentThread(), failure);
    }
  }

  /** Bypasses the logger, which may be the cause of {@code failure}. */
  @SuppressWarnings("SystemOut")
  private static void reportFailure(Thread thread, Throwable failure) {
    boolean halts = isHaltEnabled;
    try {
      System.err.printf(
          "%sException in thread \"%s\" ", halts ? "Halting the node. " : "", thread.getName());
      failure.printStackTrace(System.err);
    } finally {
      if (halts) {
        Runtime.getRuntime().halt(HALT_EXIT_CODE);
      }
    }
  }
}
