package io.fenceline.coordinator.scheduler;

/** The evidence that one worker is alive, and what the {@link FailureDetector} has concluded. */
final class WorkerLiveness {
  final ReportTiming timing = new ReportTiming();

  /** Whether it has lost a lease during its current silence. */
  boolean isPresumedFailed;

  private final Runnable onChange;
  private long silenceStartNanos;
  private boolean isConnected;
  private boolean isSuspected;

  WorkerLiveness(Runnable onChange, long nowNanos) {
    this.onChange = onChange;
    silenceStartNanos = nowNanos;
  }

  boolean isConnected() {
    return isConnected;
  }

  boolean isSuspected() {
    return isSuspected;
  }

  /** Returns the time since its last contact, its disconnection or the end of its idle time. */
  long getSilenceNanos(long nowNanos) {
    return nowNanos - silenceStartNanos;
  }

  void recordConnect() {
    isConnected = true;
    onChange.run();
  }

  void recordDisconnect(long nowNanos) {
    isConnected = false;
    silenceStartNanos = nowNanos;
    onChange.run();
  }

  /** Ends its idle time, in which it owed no report. */
  void expectReports(long nowNanos) {
    if (!isPresumedFailed) {
      silenceStartNanos = nowNanos;
    }
  }

  /** A gap counts too if it has cost the worker all its attempts, so that the next one does not. */
  void recordContact(boolean hasAttempts, long nowNanos) {
    if (isConnected && (hasAttempts || isPresumedFailed)) {
      timing.recordGap(getSilenceNanos(nowNanos));
    }
    silenceStartNanos = nowNanos;
    isPresumedFailed = false;
    setSuspected(false);
  }

  void setSuspected(boolean isNowSuspected) {
    if (isSuspected != isNowSuspected) {
      isSuspected = isNowSuspected;
      onChange.run();
    }
  }
}
