package io.fenceline.protocol.worker;

import io.fenceline.transport.Ack;
import io.fenceline.transport.Request;

/** The requests that other roles send to a worker. */
public final class WorkerProtocol {
  private WorkerProtocol() {}

  /** Empties the worker's cache of bar blocks, so that the next run scans its input again. */
  public record DropBarCache() implements Request<Ack> {}
}
