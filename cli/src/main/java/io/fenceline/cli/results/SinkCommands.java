package io.fenceline.cli.results;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.SinkApi;
import io.fenceline.client.results.SinkApi.SinkStatus;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code sink} commands. */
public final class SinkCommands {
  private static final String AFTER_DESCRIPTION = "Skip the windows that end by this time.";

  private SinkCommands() {}

  @Command(
      description =
          "Write each published window of a run, version or alias to a Kafka topic, exactly once and in order. Repeat the command to change a sink's settings.")
  public static final class Add extends ResultCommand {
    @Option(
        names = "--bootstrap-servers",
        required = true,
        paramLabel = "HOST:PORT,...",
        description = "The brokers, as the gateways reach them.")
    private String bootstrapServers;

    @Option(
        names = "--topic",
        required = true,
        paramLabel = "TOPIC",
        description = "An existing topic.")
    private String topic;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "Identifies the sink and its cursor. Default: the topic.")
    private @Nullable String name;

    @Option(
        names = "--properties-file",
        paramLabel = "PATH",
        description = "Kafka properties, such as credentials, at this path on every gateway.")
    private @Nullable Path propertiesFile;

    @Option(
        names = "--layout",
        paramLabel = "rows|windows",
        description = "Whether a record is one row, which is the default, or one window.")
    private SinkApi.@Nullable Layout layout;

    @Option(names = "--key", paramLabel = "KEY", description = "Only this key. Repeatable.")
    private List<String> keys = new ArrayList<>();

    @Option(
        names = "--column",
        split = ",",
        paramLabel = "NAME",
        description = "Only these outputs.")
    private List<String> columns = new ArrayList<>();

    @Option(names = "--after", paramLabel = "TIME", description = AFTER_DESCRIPTION)
    private @Nullable Instant after;

    @Option(names = "--latest", description = "Begin a new sink with the newest published window.")
    private boolean startsAtLatest;

    @Override
    protected void execute() throws IOException {
      var request =
          new SinkApi.KafkaSink(
              requireNonNullElse(name, topic),
              source,
              bootstrapServers,
              topic,
              propertiesFile == null ? null : propertiesFile.toAbsolutePath().toString(),
              layout,
              keys,
              columns,
              after,
              startsAtLatest);
      SinkApi.KafkaSink sink = createClient().addSink(request).sink();
      printStatus(
          "Sink %s writes %s to topic %s. Its consumers must set isolation.level=read_committed"
              .formatted(sink.name(), sink.source(), topic));
    }
  }

  /** A command on one sink. */
  abstract static class SinkCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The sink's name.")
    String name;
  }

  @Command(description = "Stop a sink. Added again under its name, it continues at its cursor.")
  public static final class Remove extends SinkCommand {
    @Override
    protected void execute() throws IOException {
      FencelineClient client = createClient();
      if (client.listSinks().stream().noneMatch(status -> status.sink().name().equals(name))) {
        throw new FencelineException(
            ErrorCode.NOT_FOUND, "Kafka sink '%s' does not exist".formatted(name));
      }
      client.removeSink(name);
    }
  }

  @Command(description = "Continue a sink after a restore, a gap or the loss of its cursor.")
  public static final class Resume extends SinkCommand {
    @Option(names = "--after", paramLabel = "TIME", description = AFTER_DESCRIPTION)
    private @Nullable Instant after;

    @Override
    protected void execute() throws IOException {
      createClient().resumeSink(name, after);
      printStatus("Resumed sink " + name);
    }
  }

  @Command(description = "List the sinks with their progress and errors.")
  public static final class ListSinks extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<SinkStatus> statuses = createClient().listSinks();
      var table =
          new TextTable("NAME", "SOURCE", "TOPIC", "STATE", "LAST WINDOW", "GATEWAY", "ERROR");
      for (SinkStatus status : statuses) {
        table.addRow(
            status.sink().name(),
            status.sink().source(),
            status.sink().topic(),
            status.state(),
            status.lastWindowEnd(),
            status.gateway(),
            status.error());
      }
      printLine(json.formatOutput(statuses, table));
    }
  }
}
