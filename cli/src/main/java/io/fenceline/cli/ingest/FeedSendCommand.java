package io.fenceline.cli.ingest;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.PrivateOption;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.ingest.ImportClient;
import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ProducerOptions;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.feed.FeedSpec;
import io.fenceline.ingest.feed.RecordNumbering;
import io.fenceline.ingest.feed.TextBlockReader;
import io.fenceline.ingest.table.Decompression;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Append rows live, creating and opening the dataset at first use. The cluster assigns known_time.")
public final class FeedSendCommand extends ClientCommand {
  private static final String STDIN_NAME = "stdin";
  private static final int MAGIC_BYTE_COUNT = 8;

  @Parameters(index = "0", paramLabel = "DATASET", description = "The dataset's name.")
  private String dataset;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "A file in a format of import, or - for stdin.")
  private Path file;

  @Option(
      names = "--disable-pacing",
      description = "Send a batch every 20 ms, even if no running stream needs that.")
  private boolean disablesPacing;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Rows a second. Default: as fast as the cluster takes them.")
  private @Nullable Double rate;

  @Option(
      names = "--producer",
      paramLabel = "ID",
      description = "Fences any other process that sends under this id. Default: a new id.")
  private String producerId = "send-" + UUID.randomUUID();

  @Mixin private RepeatsOption repeats;
  @Mixin private PrivateOption privacy;

  @Mixin private SpecOption spec;
  @Mixin private ReadFlags readFlags;

  @Override
  protected void execute() throws IOException {
    if (rate != null && !(rate > 0)) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Invalid --rate " + rate + ": expected a positive number");
    }
    if (!isStdin()) {
      ImportClient.requireReadableFile(file);
    }
    ReadOptions given = readFlags.toOptions();
    var feed = new LazyFeed(createClient(), given);
    ReadOptions options = feed.feedSpec.options();
    try (feed) {
      Set<String> notes = new HashSet<>();
      var datasetSchema = new Schema(feed.schema.columns());
      var decoder =
          new FeedDecoder(datasetSchema, options)
              .skipHolidayRows()
              .checkMidnights(feed::hasTimesOfDay)
              .reportNotes(note -> {
                if (notes.add(note)) {
                  printStatus("Note: " + note);
                }
              });
      if (isStdin()) {
        decoder.acceptOptionalFields();
      } else {
        decoder.checkKnownColumns();
      }
      Consumer<RecordBatch> consumer = rate == null ? feed : new RatePacer(rate, feed);
      Consumer<SourceFile> sendFile =
          source -> {
            feed.feedSpec.checkFile(source, datasetSchema);
            decoder.decodeFile(source, consumer);
          };
      if (isStdin()) {
        readStdin(options, sendFile);
      } else {
        sendFile.accept(SourceFile.of(file.toString(), file));
      }
      if (privacy.isSet()) {
        feed.makePrivate();
      }
    } catch (EOFException e) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT, STDIN_NAME + ": the gzip stream is truncated", e);
    } finally {
      printStatus(String.format(Locale.ROOT, "Sent %,d rows to %s", feed.getRowCount(), dataset));
    }
  }

  private boolean isStdin() {
    return file.toString().equals("-");
  }

  private void readStdin(ReadOptions options, Consumer<SourceFile> consumer) throws IOException {
    options.checkUnnamedSource("Standard input");
    InputStream input = Decompression.openStream(getTerminal().in());
    input.mark(MAGIC_BYTE_COUNT);
    InputFormat format =
        requireNonNullElse(
            options.format(), TableReader.identifyFormat(input.readNBytes(MAGIC_BYTE_COUNT)));
    input.reset();
    if (format == InputFormat.CSV || format == InputFormat.JSONL) {
      var blocks = new TextBlockReader(STDIN_NAME, input, format, options);
      for (SourceFile block = blocks.readBlock(); block != null; block = blocks.readBlock()) {
        consumer.accept(block);
      }
      return;
    }
    Path copy = Files.createTempFile("fenceline-feed", null);
    try (OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
      consumer.accept(SourceFile.of(STDIN_NAME, copy));
    } finally {
      Files.delete(copy);
    }
  }

  /** Opens the producer at the first valid rows, so that a wrong file makes no dataset live. */
  private final class LazyFeed implements Consumer<RecordBatch>, AutoCloseable {
    private final FencelineClient client;
    private final FeedApi.FeedSchema schema;
    private final FeedSpec feedSpec;
    private @Nullable FeedProducer producer;

    LazyFeed(FencelineClient client, ReadOptions given) {
      this.client = client;
      var request = new FeedApi.SchemaRequest(dataset, spec.getName() != null, null);
      schema = client.getConnection().call(FeedApi.GET_SCHEMA, request);
      feedSpec = FeedSpec.resolve(spec.getName(), given, schema::specs);
    }

    boolean hasTimesOfDay(long midnight) {
      var request = new FeedApi.SchemaRequest(dataset, false, Times.toInstant(midnight));
      return client.getConnection().call(FeedApi.GET_SCHEMA, request).hasTimesOfDay();
    }

    long getRowCount() {
      return producer == null ? 0 : producer.getAcknowledgedRowCount();
    }

    @Override
    public void accept(RecordBatch batch) {
      if (producer == null
          && batch.recordIds()[0] == RecordBatch.NO_RECORD_ID
          && feedSpec.selectRepeats(repeats.getValue()) == null) {
        RecordNumbering.requireRepeats(schema.repeats(), dataset);
      }
      openProducer().appendBatch(batch);
    }

    /** Applies {@code --private} to valid input without rows, which must not make history live. */
    void makePrivate() {
      if (producer != null || schema.isPrivate()) {
        return;
      }
      try {
        var change =
            new DatasetApi.AccessChange(dataset, null, true, List.of(), List.of(), List.of());
        client.getConnection().call(DatasetApi.CHANGE_ACCESS, change);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
        var _ = openProducer();
      }
    }

    private FeedProducer openProducer() {
      if (producer == null) {
        producer =
            client.openProducer(
                dataset,
                producerId,
                new ProducerOptions(
                    feedSpec.selectRepeats(repeats.getValue()),
                    privacy.isSet(),
                    disablesPacing,
                    feedSpec.options().keyFromFilename() ? file.toString() : null));
      }
      return producer;
    }

    @Override
    public void close() {
      if (producer != null) {
        producer.close();
      }
    }
  }
}
