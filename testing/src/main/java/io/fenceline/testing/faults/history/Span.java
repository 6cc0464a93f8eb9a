package io.fenceline.testing.faults.history;

/** When a request was first sent and when its answer arrived, on the recorder's monotonic clock. */
public record Span(long sendTime, long receiveTime) {
  public boolean precedes(Span other) {
    return receiveTime < other.sendTime;
  }
}
