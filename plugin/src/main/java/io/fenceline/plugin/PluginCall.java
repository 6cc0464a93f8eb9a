package io.fenceline.plugin;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/** A request to a {@link PluginProcess}, with a result of type {@code R}. */
interface PluginCall<R> {
  String getOperatorName();

  void writeTo(DataOutputStream output) throws IOException;

  /** Reads what follows the tag {@link PluginHost#RESULT}. */
  R readResult(DataInputStream input) throws IOException;

  default String describeFailure(String reason) {
    return "Operator %s %s".formatted(getOperatorName(), reason);
  }
}
