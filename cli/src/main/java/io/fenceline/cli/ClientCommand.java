package io.fenceline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.http.ByteStream;
import io.fenceline.client.http.Endpoint;
import io.fenceline.core.Codec;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * The base of a command that talks to a cluster. A command reports a failure by throwing {@link
 * FencelineException}, whose code decides the exit code.
 */
public abstract class ClientCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  private @Nullable FencelineClient client;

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

  /** Creates the client at the first call; later calls return the same one. */
  protected final FencelineClient createClient() {
    if (client == null) {
      client = new FencelineClient(readConfig());
      client
          .getConnection()
          .setDelayListener(refusal ->
              printStatus(
                  "%s. Trying again in %d s"
                      .formatted(refusal.getMessage(), refusal.getDelay().toSeconds())));
    }
    return client;
  }

  protected final <Q extends Record, R extends Record> R callEndpoint(
      Endpoint<Q, R> endpoint, Q request) {
    return createClient().getConnection().call(endpoint, request);
  }

  /** Copies a streamed response to the destination that {@code output} names. */
  protected final <Q extends Record> void downloadResponse(
      Endpoint<Q, ByteStream> endpoint, Q request, OutputOptions output) throws IOException {
    output.saveDownload(
        createClient().getConnection().openStream(endpoint, request), getTerminal());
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
