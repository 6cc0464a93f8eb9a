package io.fenceline.protocol.worker;

import io.fenceline.core.ContentHash;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import java.time.Duration;

/** The requests that other roles send to a worker. */
public final class WorkerProtocol {
  private WorkerProtocol() {}

  /** Empties the worker's cache of bar blocks, so that the next run scans its input again. */
  public record DropBarCache() implements Request<Ack> {}

  /**
   * Makes a worker execute another's call of a Python function, and returns the hash of its values.
   */
  public record RepeatCall(byte[] plugin, Payload request, int valueCount)
      implements Request<ContentHash> {
    /** Exceeds a call's limit of CPU time. */
    @Override
    public Duration getTimeout() {
      return Duration.ofSeconds(40);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }
}
