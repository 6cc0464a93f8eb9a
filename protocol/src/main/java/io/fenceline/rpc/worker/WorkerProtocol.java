package io.fenceline.rpc.worker;

import io.fenceline.rpc.transport.Ack;
import io.fenceline.rpc.transport.Request;

/** The requests that other roles send to a worker. */
public final class WorkerProtocol {
  private WorkerProtocol() {}

  /** Empties the worker's cache of bar blocks, so that the next run scans its input again. */
  public record DropBarCache() implements Request<Ack> {}
}
