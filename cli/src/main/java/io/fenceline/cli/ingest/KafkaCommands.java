package io.fenceline.cli.ingest;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.http.Empty;
import io.fenceline.client.ingest.KafkaApi;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.KafkaApi.KafkaSourceList;
import io.fenceline.client.ingest.KafkaApi.KafkaSourceStatus;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code kafka} commands. */
public final class KafkaCommands {
  private KafkaCommands() {}

  @Command(
      description =
          "Append a topic's JSON records to a dataset exactly once, from the topic's beginning. Repeat the command to change a source's settings.")
  public static final class Add extends ClientCommand {
    @Parameters(paramLabel = "DATASET", description = "Created and opened at first use.")
    private String dataset;

    @Option(
        names = "--bootstrap-servers",
        required = true,
        paramLabel = "HOST:PORT,...",
        description = "The brokers, as the gateways reach them.")
    private String bootstrapServers;

    @Option(names = "--topic", required = true, paramLabel = "TOPIC", description = "The topic.")
    private String topic;

    @Option(
        names = "--name",
        paramLabel = "NAME",
        description = "Identifies the source and its offsets. Default: the topic.")
    private @Nullable String name;

    @Option(
        names = "--properties-file",
        paramLabel = "PATH",
        description = "Consumer properties, such as credentials, at this path on every gateway.")
    private @Nullable Path propertiesFile;

    @Option(
        names = "--skip-invalid",
        description = "Drop and count invalid records, instead of stopping at the first.")
    private boolean skipsInvalid;

    @Option(
        names = "--absent-as-null",
        description = "Let a revision that omits a field make it null, instead of stopping there.")
    private boolean readsAbsentAsNull;

    @Mixin private RepeatsOption repeats;

    @Option(
        names = "--schema-registry",
        paramLabel = "URL",
        description = "The registry with the schemas of Avro records that start with a schema id.")
    private @Nullable String schemaRegistry;

    @Option(
        names = "--avro-schema",
        paramLabel = "FILE",
        description = "The schema of Avro records that have no schema id.")
    private @Nullable Path avroSchemaFile;

    @Mixin private SpecOption spec;
    @Mixin private ReadFlags readFlags;

    @Override
    protected void execute() throws IOException {
      var source =
          new KafkaSource(
              dataset,
              requireNonNullElse(name, topic),
              bootstrapServers,
              topic,
              readFlags.toOptions(),
              propertiesFile == null ? null : propertiesFile.toAbsolutePath().toString(),
              skipsInvalid,
              repeats.getValue(),
              readsAbsentAsNull,
              schemaRegistry,
              avroSchemaFile == null ? null : Files.readString(avroSchemaFile),
              spec.getName());
      callEndpoint(KafkaApi.ADD, source);
      printStatus("Source %s feeds %s from topic %s".formatted(source.name(), dataset, topic));
    }
  }

  static final class SourceArguments {
    @Parameters(index = "0", paramLabel = "DATASET", description = "The dataset's name.")
    private String dataset;

    @Parameters(index = "1", paramLabel = "NAME", description = "The source's name.")
    private String name;

    KafkaApi.KafkaSourceName toName() {
      return new KafkaApi.KafkaSourceName(dataset, name);
    }
  }

  @Command(description = "Stop a source. Added again under its name, it resumes at its offsets.")
  public static final class Remove extends ClientCommand {
    @Mixin private SourceArguments source;

    @Override
    protected void execute() {
      if (callEndpoint(KafkaApi.LIST, new Empty()).sources().stream()
          .map(KafkaSourceStatus::source)
          .noneMatch(listed ->
              listed.dataset().equals(source.dataset) && listed.name().equals(source.name))) {
        throw new FencelineException(
            ErrorCode.NOT_FOUND,
            "Dataset '%s' has no Kafka source '%s'".formatted(source.dataset, source.name));
      }
      callEndpoint(KafkaApi.REMOVE, source.toName());
    }
  }

  @Command(
      description =
          "Continue a source that stopped at deleted or compacted records, a truncated log or a recreated topic, or drop the one record that its error names. Unaffected partitions keep their offsets.")
  public static final class Resume extends ClientCommand {
    @Mixin private SourceArguments source;

    @Override
    protected void execute() {
      String loss = callEndpoint(KafkaApi.RESUME, source.toName()).acceptedLoss();
      printStatus(
          loss == null
              ? "Source %s has not stopped at lost records or at a failing record"
                  .formatted(source.name)
              : "Resumed source %s. %s".formatted(source.name, loss));
    }
  }

  @Command(description = "List the sources with their committed offsets and errors.")
  public static final class ListSources extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      KafkaSourceList list = callEndpoint(KafkaApi.LIST, new Empty());
      var table =
          new TextTable("DATASET", "NAME", "NEXT OFFSETS", "SKIPPED", "UNSEEN FIELDS", "ERROR");
      for (KafkaSourceStatus status : list.sources()) {
        table.addRow(
            status.source().dataset(),
            status.source().name(),
            status.nextOffsets(),
            status.skippedRecordCount(),
            String.join(",", status.unseenFields()),
            status.error());
      }
      printLine(json.formatOutput(list.sources(), table));
      for (KafkaSourceStatus status : list.sources()) {
        status
            .notes()
            .forEach(note ->
                printStatus(
                    "Note on source %s of %s: %s"
                        .formatted(status.source().name(), status.source().dataset(), note)));
      }
    }
  }
}
