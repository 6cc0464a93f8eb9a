package io.fenceline.testing.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.client.ingest.NativeBatch;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;

/** Mutations of valid files of every format that imports and feeds read. Thread-safe. */
public final class ReaderCases {
  private static final String FIXTURE_DIRECTORY = "ingest/src/test/resources/formats";
  private static final String UTC = "'timezone': 'UTC'";
  private static final Set<ErrorCode> USER_ERRORS =
      Set.of(ErrorCode.INVALID_INPUT, ErrorCode.INVALID_ARGUMENT, ErrorCode.LIMIT_EXCEEDED);
  private static final List<String> DICTIONARY =
      List.of(
          ("\" \"\" , ; \t | \r \n \r\n \0 \uFEFF \u00A0 \\ \\ud800 { } [ ] : {\"a\": null NaN true - + ."
                  + " $ € ( ) 0 007 1e999 1e-999 26875E101 9007199254740993 -9223372036854775808"
                  + " 9223372036854775808 0000-01-01 9999-12-31 2024-03-10T02:30 24:00 +18:00 Z"
                  + " 1E2147483648 symbol event_time record_id deleted Date")
              .split(" ", -1));
  private static final List<Sample> TEXT_SAMPLES =
      List.of(
          Sample.ofText(
              UTC,
              """
              symbol,event_time,record_id,deleted,price,size,venue
              A,2024-01-02T14:30:00.25Z,1,false,$12.50,100,"a ""b"",
              c"
              "B ",2024-01-02 09:30-05:00,2,true,(1.5),NA,null
              """),
          Sample.ofText(
              "'decimal_comma': true, 'thousands_separator': '.', 'timezone': 'America/New_York', 'time_format': '%d.%m.%Y %H:%M:%S.%f'",
              "Title\r\n\r\nsymbol;event_time;x;\r\nA;02.01.2024 14:30:00.5;1.234,5 €;\r\n"),
          Sample.ofText(
              UTC + ", 'key_from_filename': true, 'event_time': 'Date'",
              "Price,Close,Close\nTicker,A,B\nDate,,\n2024-01-02,10.5,1000\n2024-01-03,,7\n"),
          Sample.ofText(
              UTC + ", 'header_rows': 2", "symbol\tevent_time\tx\n\t\tUSD\nA\t2024-01-02\t1e3\n"),
          Sample.ofText(
              "'column_names': ['symbol', 'event_time', 'x'], 'time_unit': 's'",
              "A|1704205800.25|true\nB|1704205801|false\n"),
          Sample.ofText(
              "'time_unit': 'ms', 'key': ['trade.ticker', 'venue']",
              """
              {"trade": {"ticker": "X", "price": "1.5"}, "venue": "é", "event_time": 1704189600250}
              {"event_time": 1704189600251, "venue": 7, "trade": {"ticker": "Y"}, "tags": [{"a": null}]}
              """));

  private final List<Sample> binarySamples = new ArrayList<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(String name, String options, byte[] bytes) {
    static Sample ofText(String options, String text) {
      return new Sample("text", options, text.getBytes(UTF_8));
    }

    ReadOptions parseOptions() {
      return ReadOptions.fromJson("{" + options.replace('\'', '"') + "}");
    }
  }

  /** Takes the Parquet and Arrow files from the ingest tests under {@code rootDirectory}. */
  public ReaderCases(Path rootDirectory) throws IOException {
    try (Stream<Path> files = Files.list(rootDirectory.resolve(FIXTURE_DIRECTORY))) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString();
        if (name.matches(".*\\.(parquet|arrows?|feather)")) {
          binarySamples.add(new Sample(name, selectOptions(name), Files.readAllBytes(file)));
        }
      }
    }
    Sample text = TEXT_SAMPLES.getFirst();
    RecordBatch batch =
        new FeedDecoder(Schema.of(), text.parseOptions())
            .decodeBatch(SourceFile.of(text.name(), text.bytes()));
    var nativeSample =
        new Sample("native", "'format': 'native', 'time_unit': 'ns'", NativeBatch.encode(batch));
    binarySamples.addAll(List.of(nativeSample, nativeSample, nativeSample));
  }

  public FuzzCase createCase(long seed) {
    var random = new SplittableRandom(seed);
    boolean isText = random.nextInt(3) == 0;
    Sample sample = Mutations.chooseElement(random, isText ? TEXT_SAMPLES : binarySamples);
    byte[] input =
        isText
            ? mutateTextFile(random, sample.bytes())
            : Mutations.mutateBytes(random, sample.bytes());
    return new FuzzCase(
        "%s with the options {%s}".formatted(sample.name(), sample.options()),
        input,
        () -> readFile(SourceFile.of(sample.name(), input), sample.parseOptions()),
        error -> isUserError(error, isText));
  }

  /** Selects the readable columns of the fixtures that also have others. */
  private static String selectOptions(String name) {
    return UTC
        + switch (name.substring(0, name.indexOf('.'))) {
          case "nested" -> ", 'columns': ['ratio']";
          case "unusual" -> ", 'columns': ['time', 'fine_time', 'ratio']";
          case "types" -> ", 'columns': ['code']";
          case "decimals" -> ", 'time_unit': 's'";
          default -> "";
        };
  }

  private static byte[] mutateTextFile(SplittableRandom random, byte[] bytes) {
    return switch (random.nextInt(8)) {
      case 0 -> Mutations.mutateBytes(random, compressBytes(bytes));
      case 1 -> Mutations.mutateBytes(random, bytes);
      default -> Mutations.mutateText(random, new String(bytes, UTF_8), DICTIONARY).getBytes(UTF_8);
    };
  }

  private static byte[] compressBytes(byte[] bytes) {
    var output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  /**
   * A binary file is rightly called corrupt whatever its decoder throws. In text, the error must
   * not stem from a fault of the reader.
   */
  private static boolean isUserError(FencelineException error, boolean isText) {
    boolean isReaderFault =
        error.getCause() instanceof NullPointerException
            || error.getCause() instanceof IndexOutOfBoundsException
            || error.getCause() instanceof ArithmeticException
            || error.getCause() instanceof IllegalStateException;
    return USER_ERRORS.contains(error.getErrorCode()) && !(isText && isReaderFault);
  }

  private static void readFile(SourceFile file, ReadOptions options) {
    try (TableReader table = TableReader.open(file, options)) {
      table.listNotes(ColumnMapping.resolve(table, options).listSelectedIndexes());
    }
    new FeedDecoder(Schema.of(), options).decodeFile(file, ReaderCases::readCells);
  }

  /** Fails on a code that its dictionary lacks, or an array that is too short. */
  private static void readCells(RecordBatch batch) {
    for (int row = 0; row < batch.rowCount(); row++) {
      Objects.requireNonNull(batch.keys()[batch.keyCodes()[row]]);
      for (ValueColumn column : batch.columns()) {
        var _ = column.getValue(row);
      }
    }
  }
}
