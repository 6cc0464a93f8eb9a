package io.fenceline.transport;

/** The reply to a request that returns no data. */
public record Ack() {
  public static final Ack INSTANCE = new Ack();
}
