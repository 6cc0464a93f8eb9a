package io.fenceline.cli;

import io.fenceline.client.ClientConfig;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Command;

@Command(description = "Print the web console's URL. It contains your token, so do not share it.")
final class ConsoleCommand extends ClientCommand {
  @Override
  protected void execute() throws IOException {
    ClientConfig config = readConfig();
    printLine(
        config.gateways().getFirst()
            + "/#token="
            + URLEncoder.encode(config.token(), StandardCharsets.UTF_8));
  }
}
