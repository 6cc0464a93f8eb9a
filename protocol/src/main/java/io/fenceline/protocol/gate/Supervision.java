package io.fenceline.protocol.gate;

/** Marks a run that the gateways look after, because it depends on other runs or on datasets. */
public enum Supervision {
  /** It is scheduled like any other run. */
  WATCHED,
  /** It gets no task until a gateway releases it. Meanwhile other runs can finish its windows. */
  HELD
}
