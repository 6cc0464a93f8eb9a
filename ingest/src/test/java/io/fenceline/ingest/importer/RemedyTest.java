package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.table.SourceFile;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Applies the remedy of each import error that names a flag, and expects the import to succeed. */
class RemedyTest {
  /**
   * The columns are the deliveries, separated by {@code >}; the flags of all imports; the flags
   * that the remedy sets, or removes if they have no value; and the corrected last delivery, if
   * any.
   *
   * <p>A delivery is {@code SEAL}, {@code UPGRADE}, or files that {@code +} separates. A file is
   * {@code @FIXTURE} or {@code [DIRECTORY|NAME: ]TEXT}, with {@code /} for a line end. {@code H} is
   * a header with the default names, and {@code E} and {@code K} are an event and a known time.
   */
  private static final String CASES =
      """
      ticker,event_time,known_time/A,E,K                  ||                    || key=["ticker"]
      event_time,known_time/E,K                           ||                    || key_from_filename=true
      symbol,time,known_time/A,E,K                        ||                    || event_time=time
      symbol,event_time,seen/A,E,K                        ||                    || known_time=seen
      symbol,event_time/A,E                               ||                    || known_delay=1d
      symbol,event_time/A,E                               ||                    || known_at=2024-02-01T10:00Z
      symbol,event_time/A,E                               || timezone=UTC       || known_time_from_filename=_(.*).csv
      A,E,K                                               ||                    || column_names=["symbol","event_time","known_time"]
      Z,E,K,7/H/A,E,K,1                                   ||                    || skip_prefixes=["Z,"]
      H/A,E,K,1/T,1                                       ||                    || footer_rows=1
      H/A,E,K,1/Total,,,1/Copyright                       || footer_rows=1      || footer_rows=2
      H/A,E,K,1/,,,1                                      ||                    || footer_rows=1
      H/A,E,K,1/Total,E,K,1                               || footer_rows=1      || skip_prefixes=["Total"] footer_rows=0
      H/A,E,K,caf\u00e9                                   ||                    || encoding=windows-1252
      H/A,2024-01-02 10:00,K,1                            ||                    || timezone=UTC
      H/A,1704189600,K,1                                  ||                    || time_unit=s
      H/A,20240102,K,1                                    || timezone=UTC       || time_format=%Y%m%d
      H/A,2.1.2024,K,1                                    || timezone=UTC       || time_format=%d.%m.%Y
      H/A,2.1.2024,03-01-2024,1                           || timezone=UTC time_format=%d.%m.%Y || known_time_format=%d-%m-%Y
      H/A,1704189600,1704189600000000000,1                || time_unit=s        || known_time_unit=ns
      H/A,2023Q4,K,1                                      || timezone=UTC       || period=end
      H/A,2023-12,K,M/A,2023Q4,K,Q                        || timezone=UTC period=end repeats=revisions || key=["symbol","x"]
      H/A,2023-12,E,M > H/A,2023Q4,K,Q                    || timezone=UTC period=end repeats=revisions || key=["symbol","x"]
      H/A,202312,K,1                                      || timezone=UTC       || period=start
      H/A,12.2023,K,1                                     || timezone=UTC time_format=%m.%Y || period=end
      H/A,E,2024-01-03 00:00,1                            || timezone=UTC       || known_time_of_day=23:59
      H/A,2024-01-02,K,09:30:00                           || timezone=UTC       || event_time=event_time,x
      H/A,2024-01-02,K,09:30:00                           || timezone=UTC       || event_time_shift=0s
      H/A,2024-01-02,K,1                                  || timezone=Asia/Tokyo session_close=XNYS || timezone=America/New_York
      H/A,E,K,1/B,E,K,withheld                            ||                    || null_values=["withheld"]
      H/A,E,K,1/B,E,K,withheld                            ||                    || types={"x":"string"}
      H/A,E,K,1 > H/B,E,K,withheld                        ||                    || null_values=["withheld"]
      H/A,E,K,1/B,E,K,"1,234.5"                           ||                    || thousands_separator=,
      H/A,E,K,1/B,E,K,"1,5"                               ||                    || decimal_comma=true
      symbol;event_time;known_time;x/A;E;K;165/B;E;K;2.055 ||                   || thousands_separator=,
      symbol;event_time;known_time;x/A;E;K;165/B;E;K;2.055 ||                   || decimal_comma=true thousands_separator=.
      H/A,E,K,1/B,E,K,9223372036854775807                 ||                    || null_values=["9223372036854775807"]
      H/A,E,K,1/B,E,K,9223372036854775807                 ||                    || types={"x":"int64"}
      H/A,E,K,-1/B,E,K,-1.00                              || null_values=["-1"] || types={"x":"float64"}
      H/A,E,K,-1/B,E,K,-1.00                              || null_values=["-1"] || column_null_values={"x":["-1.00"]}
      H/A,E,K,1 > H/B,E,K,037833100                       ||                    || types={"x":"float64"}
      H/A,E,K,9007199254740993 > H/B,E,K,1.5              ||                    || types={"x":"float64"}
      H/A,E,K,C                                           || null_values=["C"]  || types={"x":"string"}
      H/A,E,K,C                                           || null_values=["C"]  || column_null_values={"x":["C"]}
      H/A:B,E,K,1                                         || key=["symbol","x"] || key_separator=/
      H/A,E,K,e-7                                         || record_id=x        || types={"x":"string"}
      H/A,E,K,1/A,E,2024-01-04T10:00Z,2                   ||                    || repeats=revisions
      H/A,E,K,1/A,E,K,2                                   ||                    || repeats=records
      H/A,E,K,1/A,E,K,2                                   ||                    || record_id=x
      H/A,E,K,1/A,E,K,2                                   || repeats=revisions  || ties=last
      H/A,E,K,1/A,E,K,2                                   || repeats=revisions  || key=["symbol","x"]
      H/A,E,K,1 > H/A,E,K,1/B,E,K,2                       || repeats=records    || overlap=skip
      H/A,E,K,1 > H/A,E,K,1                               || repeats=records    || overlap=keep
      H/A,E,K,1 > symbol,event_time,known_time/A,E,2024-01-04T10:00Z || repeats=revisions || missing_columns=keep
      H/A,E,K,1 > symbol,event_time,known_time/A,E,2024-01-04T10:00Z || repeats=revisions || missing_columns=null
      symbol,event_time,known_time/A,E,2024-01-04T10:00Z > H/A,E,K,1 || repeats=revisions || missing_columns=keep
      H,y/A,E,E,1,1 > H/A,E,2024-01-04T10:00Z,2 > H,y,record_id,deleted/A,E,2024-01-04T10:00Z,2,1,0,false > H,y/A,E,K,1,7 || repeats=revisions missing_columns=keep || missing_columns=null
      H,y/A,E,E,1,1 > H/A,E,2024-01-04T10:00Z,2 > H,y,record_id,deleted/A,E,2024-01-04T10:00Z,2,1,0,false > H,y/A,E,K,1,7 || repeats=revisions missing_columns=keep || ties=last || H,y/A,E,K,1,7/A,E,2024-01-04T10:00Z,2,7
      H/A,E,K,0 > H/B,E,K,1.5                             || types={"x":"int64"} || types={"x":"float64"}
      A,E,K                                               || header_rows=0      || column_names=["symbol","event_time","known_time"]
      A,E,K                                               || column_names=["symbol","event_time"] || column_names=["symbol","event_time","known_time"]
      H/A,E,K,1                                           || header_rows=2      || header_rows=1
      A,E,K,1                                             || column_names=["symbol","event_time","known_time","x"] header_rows=1 || header_rows=0
      HDR,E,K,1/A,E,K,1                                   || column_names=["symbol","event_time","known_time","x"] header_rows=1 || header_rows=0 skip_prefixes=["HDR"]
      symbol,event_time,known_time,record_id,deleted,visible_time/A,E,E,0,false,K || || known_time=visible_time
      symbol,event_time,known_time,record_id,deleted,visible_time/A,E,E,0,false,K || || known_time=known_time
      H/A,E,K,1                                           || footer_rows=2      || footer_rows=0
      symbol=A|f.csv: title/when,known_time/E,K           ||                    || column_names=["event_time","known_time"] header_rows=2
      symbol=A|f.csv: event_time,known_time/E,K           || key_from_filename=true || key=["symbol"] key_from_filename=
      d|part-0.csv: H/A,E,K,1                             || key_from_filename=true || key=["symbol"] key_from_filename=
      d|prices.csv: H/A,E,K,1                             || key_from_filename=true || key=["symbol"] key_from_filename=
      a|adj.csv: H/A,E,K,1 + b|adj.csv: H/B,E,K,1         || key_from_filename=true || key=["symbol"] key_from_filename=
      H/A,E,K,                                            || key=["symbol","x"] key_separator=:~ || key_separator=:
      H/A,E,K,NA/B,E,K,EU                                 || null_values=["NA"] || null_values= column_null_values={"x":["NA"]}
      H/A,E,K,withheld > H/B,E,K,1.5/C,E,K,2.25           ||                    || types={"x":"string"}
      H/A,E,K,1                                           || types={"y":"int64"} || types={"x":"int64"}
      H/A,E,K,1                                           || column_null_values={"y":["1"]} || column_null_values={"x":["1"]}
      H/A,E,K,1 > H/B,E,K,T1                              || || types={"x":"float64"} null_values=["T1"]
      H/A,E,K,1                                           || period=end timezone=UTC || period=
      H/A,E,K,1                                           || timezone=UTC known_time_of_day=08:00 || known_time_of_day=
      H/A,E,1704240000,1/B,E,1704326400,1                 || timezone=Asia/Tokyo known_time_unit=s || known_time_of_day=23:59 timezone=UTC
      H/A,E,1704240000,1                                  || timezone=Asia/Tokyo known_time_unit=s known_time_of_day=08:00 || known_time_unit= || H/A,E,2024-01-03,1
      H/A,E,1704240000,1/B,E,1704243600,1                 || timezone=UTC known_time_unit=s known_time_of_day=08:00 || known_time_unit= || H/A,E,2024-01-03,1
      H/A,2024-11-03 00:00,2024-11-08T10:00Z,1            || timezone=US/Eastern event_time_shift=1d || || H/A,2024-11-03,2024-11-08T10:00Z,1
      symbol,event_time/A,2024-01-02T12:00JST             || time_format=yyyy-MM-dd'T'HH:mmz timezone=UTC known_delay=0s || timezone=Asia/Tokyo
      symbol,event_time,x/A,2024-01-02,E                  || timezone=UTC known_delay=0s || event_time=x
      H/A,E,K,1                                           || timezone=UTC session_close=XNYS || || H/A,2024-01-02,K,1
      H/A,2014-01-02,K,1                                  || session_close=XNYS || timezone=America/New_York
      H/A,2024-01-06,K,1/A,2024-01-02,K,1                 || session_close=XNYS || || H/A,2024-01-02,K,1
      H/A,2024-01-02,K,1                                  || session_close=NIGHT || timezone=America/New_York
      H/A,2024-01-03,K,1                                  || session_close=NIGHT timezone=Asia/Tokyo || timezone=America/New_York || H/A,2024-01-02,K,1
      symbol,event_time/A,E                               || known_delay=0s repeats=revisions || known_delay= known_at=2024-02-01T10:00Z
      symbol,event_time,record_id,x/A,E,1,1/A,E,1,2       || known_delay=0s     || known_delay= known_time=t || symbol,event_time,t,record_id,x/A,E,E,1,1/A,E,K,1,2
      symbol,event_time,record_id,deleted/A,E,1,true      || known_delay=0s     || known_delay= || symbol,event_time,known_time,record_id,deleted/A,E,K,1,true
      H,deleted/A,E,K,1,true                              || repeats=records    || repeats=revisions
      H,record_id/A,E,K,1,7 > H,id/A,E,2024-01-04T10:00Z,2,7 || repeats=revisions || record_id=id
      H/A,E,K,1 > SEAL > H/B,E,K,1                        ||                    || backfill=true
      H,y/A,E,K,1,/B,E,K,1,1 > UPGRADE > H,y/A,E,K,1,2    || repeats=records    || overlap=keep
      H/A,E,2024-01-03T10:00:00.5Z,1 > UPGRADE > H/A,E,K,1 || repeats=records   || overlap=keep
      H,y/A,E,E,1,1/A,E,2024-01-04T10:00Z,1,2 > UPGRADE > H,y/A,E,K,2,1 || repeats=revisions || missing_columns=null
      H,record_id/A,E,E,1,0/A,E,E,2,1 > UPGRADE > H,record_id/A,E,K,3,1 ||      || repeats=revisions
      @cells.parquet                                      || key=["id"] columns=["rate"] || types={"id":"int64"}
      @cells.parquet                                      || key=["id"] columns=["rate"] || types={"id":"float64"}
      @cells.parquet                                      || key=["expiry"] columns=["rate"] || types={"expiry":"string"}
      H/A,E,K,1/B,E,K,1e999                               ||                    || null_values=["1e999"]
      H/A,2024-01-03,K,1                                  || session_close=NIGHT || timezone=America/New_York || H/A,2024-01-02,K,1
      .csv: event_time,known_time/E,K                     || key_from_filename=true || || A.csv: event_time,known_time/E,K
      @int128.parquet                                     ||                    || columns=["price"]
      @untyped.parquet                                    || columns=["amount"] || types={"amount":"float64"}
      @untyped.parquet                                    || columns=["amount"] || types={"amount":"string"}
      @untyped.parquet                                    || types={"amount":"string"} || columns=["amount"]
      """;

  /** Parts of the texts with a flag that have no case here, by the reason or their own test. */
  private static final Map<String, List<String>> EXEMPT_TEXTS =
      Map.of(
          "a note, which refuses nothing",
          List.of(
              "have only missing values",
              "has no effect",
              "were skipped",
              "was read as strings",
              "has the number",
              "keeps the number",
              "was kept as text",
              "were not read",
              "holds objects"),
          "SourceSpecIT",
          List.of(
              "Invalid --spec",
              "has no specification",
              "of the specifications",
              "can read it too",
              "without a specification",
              "the stored --",
              "has become a semicolon",
              "If the column holds text",
              "with other flags"),
          "KeySpellingIT",
          List.of("another spelling of the key", "put rows of both"),
          "test_import_values.py",
          List.of("exceeds the int64 range"),
          "ZeroColumnIT",
          List.of("Only a column of zeros"),
          "needs the catalog's imported files, millions of revisions, or a feed",
          List.of("one of an earlier import", "would change more than", "A feed's rows"));

  private static final Pattern FLAG_IN_SENTENCE = Pattern.compile("(?=(\\S+ ){3}).*--[a-z].*");
  private static final Pattern PLACEHOLDER = Pattern.compile("%[\\d$.]*[sd]|\\x01");
  private static final Path FIXTURES = Path.of("src/test/resources/formats");

  /** Its only session is on January 2 in New York, and ends on January 3 in UTC. */
  private static final Calendar NIGHT =
      new Calendar(
          new long[] {Times.parse("2024-01-02T20:00Z")},
          new long[] {Times.parse("2024-01-03T02:00Z")});

  record Case(List<String> deliveries, String flags, String remedy, String lastDelivery) {
    static Case parse(String line) {
      List<String> cells = Stream.of(line.split("\\|\\|", -1)).map(String::strip).toList();
      List<String> deliveries = List.of(cells.getFirst().split(" > ", -1));
      return new Case(
          deliveries,
          cells.get(1),
          cells.get(2),
          cells.size() > 3 ? cells.get(3) : deliveries.getLast());
    }

    /** Imports the deliveries, and returns the error of the last. */
    String findError(ImportFixture fixture) {
      for (String delivery : deliveries.subList(0, deliveries.size() - 1)) {
        switch (delivery) {
          case "SEAL" -> fixture.withFrontier("2024-02-01");
          case "UPGRADE" -> fixture.withUpgrade(Times.parse("2024-02-01") / Times.SECOND);
          default -> importFiles(fixture, delivery, parseFlags(flags));
        }
      }
      FencelineException error =
          catchThrowableOfType(
              FencelineException.class,
              () -> importFiles(fixture, deliveries.getLast(), parseFlags(flags)));
      assertThat(error).as("The error of %s", this).isNotNull();
      return error.getMessage();
    }
  }

  static Stream<Case> listCases() {
    return CASES.lines().map(Case::parse);
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void succeedsWithTheRemedyOfItsError(Case each) {
    ImportFixture fixture = createFixture();
    String error = each.findError(fixture);

    Map<String, String> flags = parseFlags(each.flags() + " " + each.remedy());
    List<String> rows = importFiles(fixture, each.lastDelivery(), flags);

    assertThat(rows).isNotEmpty();
    assertThat(parseFlags(each.remedy()).keySet())
        .allSatisfy(name -> assertThat(error).contains(ImportFlags.formatFlag(name)));
  }

  @Test
  void everyTextThatNamesAFlagHasACase() throws IOException {
    List<String> errors = listCases().map(each -> each.findError(createFixture())).toList();
    List<String> exemptParts = EXEMPT_TEXTS.values().stream().flatMap(List::stream).toList();
    List<String> texts = listTextsWithFlags();

    assertThat(texts)
        .filteredOn(text -> exemptParts.stream().noneMatch(text::contains))
        .filteredOn(text ->
            errors.stream()
                .noneMatch(error -> PLACEHOLDER.splitAsStream(text).allMatch(error::contains)))
        .isEmpty();
    assertThat(exemptParts).allMatch(part -> texts.stream().anyMatch(text -> text.contains(part)));
  }

  /** Reads the string constants of the classes that an import uses. */
  private static List<String> listTextsWithFlags() throws IOException {
    Path root = Path.of("target/classes/io/fenceline/ingest");
    List<String> texts = new ArrayList<>();
    for (String name : List.of("importer", "keys", "mapping", "sort", "table")) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(name), "*.class")) {
        for (Path file : files) {
          for (PoolEntry entry : ClassFile.of().parse(file).constantPool()) {
            if (entry instanceof StringEntry text
                && FLAG_IN_SENTENCE.matcher(text.stringValue()).find()) {
              texts.add(text.stringValue());
            }
          }
        }
      }
    }
    return texts;
  }

  private static ImportFixture createFixture() {
    return new ImportFixture("")
        .withTimeContext(
            new TimeContext(
                Times.parse("2027-01-01"),
                name -> name.equals("NIGHT") ? Optional.of(NIGHT) : BuiltInCalendars.find(name),
                _ -> Optional.empty()));
  }

  /** A later flag replaces an earlier one, and {@code ~} is a space. */
  private static Map<String, String> parseFlags(String flags) {
    Map<String, String> values = new TreeMap<>();
    for (String flag : flags.isBlank() ? new String[0] : flags.strip().split(" +", -1)) {
      String[] parts = flag.split("=", 2);
      values.put(parts[0], parts[1].replace('~', ' '));
    }
    values.values().removeIf(String::isEmpty);
    return values;
  }

  private static List<String> importFiles(
      ImportFixture fixture, String delivery, Map<String, String> flags) {
    var values = new TreeMap<>(flags);
    if (values.remove("backfill") != null) {
      fixture.withBackfill();
    }
    String knownAt = values.remove("known_at");
    ReadOptions options =
        ReadOptions.fromJson(
            Codec.toJson(knownAt == null ? Map.of() : Map.of("known_at", knownAt)));
    ImportRequest request =
        new SpecFlags(values).applyTo(ImportRequest.of("d").withOptions(options));
    return fixture
        .withRequest(given -> request.withBackfill(given.backfill()))
        .importFiles(Stream.of(delivery.split(" \\+ ", -1)).map(RemedyTest::createFile).toList());
  }

  private static SourceFile createFile(String description) {
    if (description.startsWith("@")) {
      return SourceFile.of("fixture", FIXTURES.resolve(description.substring(1)));
    }
    List<String> parts = List.of(description.split(": ", 2));
    String content =
        parts
            .getLast()
            .replaceAll("\\bH\\b", "symbol,event_time,known_time,x")
            .replaceAll("\\bE\\b", "2024-01-02T10:00Z")
            .replaceAll("\\bK\\b", "2024-01-03T10:00Z")
            .replace('/', '\n');
    String name = parts.size() == 1 ? "A_2024-02-01.csv" : parts.getFirst().replace('|', '/');
    return SourceFile.of(name, content.getBytes(ISO_8859_1));
  }
}
