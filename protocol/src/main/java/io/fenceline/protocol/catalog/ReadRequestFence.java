package io.fenceline.protocol.catalog;

import io.fenceline.protocol.cluster.RequestStamp;
import java.util.List;

/** Reads what a request without an audit entry needs for its token. It logs nothing. */
public record ReadRequestFence(List<String> targets)
    implements CatalogRequest<ReadRequestFence.Reply> {
  /**
   * The catalog's times, and the stamp of the targets.
   *
   * @param logTime the wall time of the last log entry
   * @param clockTime the time that the next entry would get, which exceeds {@code logTime}
   */
  public record Reply(long logTime, long clockTime, RequestStamp stamp) {}
}
