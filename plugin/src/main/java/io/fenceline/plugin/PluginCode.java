package io.fenceline.plugin;

import io.fenceline.flow.operator.Plugin;
import java.io.DataOutputStream;
import java.io.IOException;

/** Users' code, which runs in child processes that serve no other code. */
interface PluginCode extends Plugin {
  Process startProcess() throws IOException;

  /** Writes what a new process needs before its first call. */
  default void writeCode(DataOutputStream output) throws IOException {}
}
