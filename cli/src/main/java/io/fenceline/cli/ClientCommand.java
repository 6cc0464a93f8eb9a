package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.Codec;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * The base of a command that talks to a cluster. A command reports a failure by throwing {@link
 * FencelineException}, whose code decides the exit code.
 */
public abstract class ClientCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  protected abstract void execute() throws IOException;

  @Override
  public final Integer call() throws IOException {
    execute();
    return 0;
  }

  /** Reads the configuration that {@code --config} or the environment names. */
  protected final ClientConfig readConfig() {
    return getMain().readConfig();
  }

  protected final FencelineClient createClient() {
    return new FencelineClient(readConfig());
  }

  protected final Terminal getTerminal() {
    return getMain().getTerminal();
  }

  /** Prints a line of data on stdout. */
  protected final void printLine(String line) throws IOException {
    getTerminal().out().write((line + "\n").getBytes(UTF_8));
  }

  /** Prints {@code value} on stdout as one line of JSON. */
  protected final void printJson(Object value) throws IOException {
    printLine(Codec.toJson(value));
  }

  /** Prints a line of progress or confirmation on stderr. */
  protected final void printStatus(String line) {
    getTerminal().err().println(TerminalText.escapeControls(line));
  }

  private Main getMain() {
    return (Main) spec.root().userObject();
  }
}
