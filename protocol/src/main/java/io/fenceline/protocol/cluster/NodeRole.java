package io.fenceline.protocol.cluster;

import java.util.Locale;

/** What a node does in the cluster. */
public enum NodeRole {
  COORDINATOR,
  STORE,
  GATEWAY,
  WORKER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
