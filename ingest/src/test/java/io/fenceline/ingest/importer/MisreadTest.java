package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.TestRows;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.mapping.FileKeys;
import io.fenceline.ingest.mapping.TimeContext;
import io.fenceline.ingest.table.SourceFile;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Valid files whose values could land in another column, key, time or type without an error. */
class MisreadTest {
  private static final String DATES = "'event_time': 'date', 'timezone': 'UTC'";

  @ParameterizedTest
  @CsvSource({"P, p", "Size, size"})
  void keepsApartSpellingsThatOneFileHas(String first, String second) {
    List<String> rows =
        createFixture("")
            .importFiles(
                List.of(
                    createFile("1.csv", "symbol,date,%s\nA,2024-01-02,1".formatted(first)),
                    createFile("2.csv", "symbol,date,%s\nA,2024-01-03,2".formatted(second)),
                    createFile(
                        "3.csv", "symbol,date,%s,%s\nA,2024-01-04,3,4".formatted(first, second))));

    assertThat(listValues(rows)).containsExactly("1.0|null", "null|2.0", "3.0|4.0");
  }

  @ParameterizedTest
  @CsvSource({"P, p", "quote.P, quote.p"})
  void feedKeepsTheCaseOfOneLetterNames(String storedName, String name) {
    Schema schema = Schema.of(new Schema.Column(storedName, ColumnType.FLOAT64));
    SourceFile file = createFile("t.csv", "symbol,date,%s\nA,2024-01-02,1".formatted(name));

    RecordBatch batch = new FeedDecoder(schema, parseOptions("")).decodeBatch(file);

    assertThat(batch.schema().columns()).map(Schema.Column::name).containsExactly(name);
  }

  @Test
  void optionDoesNotSelectOneLetterNameInAnotherCase() {
    assertThatThrownBy(
            () -> createFixture(", 'columns': ['P']").importText("symbol,date,p\nA,2024-01-02,1"))
        .hasMessageContaining("there is no column 'P'");
  }

  @ParameterizedTest
  @CsvSource({
    "date, TIME_M, 9:30:00.1, ",
    "trd_exctn_dt, trd_exctn_tm, 09:30:00, ",
    "trd_exctn_dt, trd_exctn_tm, 093000, %Y-%m-%d %H%M%S",
    "date, clock, 9:30 AM, %Y-%m-%d %I:%M %p",
    "date, stamp, 09:30, ",
    "date, ExecTime, 093000.100, %Y-%m-%d %H%M%S.%f",
    "date, Hour, 09, %Y-%m-%d %H"
  })
  void refusesDatesBesideTimesOfDay(String dateName, String timeName, String time, String format) {
    String text = "symbol,%s,%s,price\nA,2024-01-02,%s,1".formatted(dateName, timeName, time);
    String dates = "'event_time': '%s', 'timezone': 'UTC'".formatted(dateName);
    String remedy = "--event-time %s,%s".formatted(dateName, timeName);

    for (String options : List.of(dates, dates + ", 'columns': ['price']")) {
      var decoder = new FeedDecoder(Schema.of(), parseMembers(options));
      assertThatThrownBy(() -> createFixture("").withOptions(options).importText(text))
          .hasMessageContaining(remedy);
      assertThatThrownBy(() -> decoder.decodeBatch(createFile("t.csv", text)))
          .hasMessageContaining(remedy);
    }
    String joined =
        "'event_time': '%s,%s', 'timezone': 'UTC'".formatted(dateName, timeName)
            + (format == null ? "" : ", 'time_format': '%s'".formatted(format));
    assertThat(createFixture("").withOptions(joined).importText(text).getFirst())
        .startsWith("A|2024-01-02T09:");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2024-01-02 09:30:00", "2024-01-02T14:30:00.25Z"})
  void refusesDatesBesideTimestampsOfThoseDays(String timestamp) {
    String text = "symbol,date,stamp,price\nA,2024-01-02,%s,1".formatted(timestamp);

    for (String options : List.of("", ", 'columns': ['price']")) {
      assertThatThrownBy(() -> createFixture(options).importText(text))
          .hasMessageContaining("--event-time stamp");
    }
    assertThat(
            createFixture("")
                .withOptions("'event_time': 'stamp', 'timezone': 'UTC'")
                .importText(text))
        .hasSize(1);
    assertThat(createFixture(", 'event_time_shift': '0s'").importText(text)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "ratio, 1:10",
    "lead_time, 120",
    "time_to_expiry, 365",
    "clock, 00:00:00",
    "expiry, 2024-03-15 16:00:00",
    "ex_date, 2024-01-02 00:00:00"
  })
  void acceptsDatesBesideOtherValues(String name, String value) {
    assertThat(
            createFixture("").importText("symbol,date,%s\nA,2024-01-02,%s".formatted(name, value)))
        .hasSize(1);
  }

  @Test
  void nullValueKeepsCodesInStringColumns() {
    String text =
        "symbol,date,ticker,ret\nA,2024-01-02,C,C\nB,2024-01-02,?,0.5\nC,2024-01-02,BOLT,?";
    String options = ", 'null_values': ['C', '?']";
    ImportFixture fixture = createFixture(options);

    assertThat(listValues(fixture.importText(text)))
        .containsExactly("'C'|null", "null|0.5", "'BOLT'|null");
    assertThat(fixture.getNotes()).singleElement().asString().contains("'ticker=C'");
    assertThat(listValues(decodeFeed(options, text)))
        .containsExactly("'C'|null", "null|0.5", "'BOLT'|null");
  }

  @Test
  void refusesNullValueThatCanBeACode() {
    String onlyCodes = "symbol,date,ticker,ret\nA,2024-01-02,C,C\nB,2024-01-02,C,0.5";
    String countries = "symbol,date,country,sector\nA,2024-01-02,NA,NA\nB,2024-01-02,US,Oil";

    assertThatThrownBy(() -> createFixture(", 'null_values': ['C']").importText(onlyCodes))
        .hasMessageContainingAll("column 'ticker'", "--column-null-value");
    assertThatThrownBy(() -> decodeFeed(", 'null_values': ['NA']", countries))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContaining("--column-null-value 'country=NA'");
    assertThat(
            listValues(
                createFixture(", 'column_null_values': {'ret': ['C']}").importText(onlyCodes)))
        .containsExactly("'C'|null", "'C'|0.5");
    assertThat(
            listValues(
                createFixture(", 'null_values': ['C'], 'types': {'ticker': 'string'}")
                    .importText(onlyCodes)))
        .containsExactly("'C'|null", "'C'|0.5");
    assertThat(listValues(decodeFeed(", 'column_null_values': {'sector': ['NA']}", countries)))
        .containsExactly("'NA'|null", "'US'|'Oil'");
    assertThatThrownBy(() -> decodeFeed(", 'column_null_values': {'sectr': ['NA']}", countries))
        .hasMessageContaining("--column-null-value names [sectr]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "symbol,date,x\nA,2024-01-02,%s\nB,2024-01-02,2.5",
        "{'symbol':'A','date':'2024-01-02','x':%s}\n{'symbol':'B','date':'2024-01-02','x':2.5}"
      })
  void refusesLimitsOfNumberTypes(String template) {
    for (String limit :
        List.of(
            "9223372036854775807",
            "-9223372036854775808",
            "18446744073709551615",
            "2147483647",
            "-2147483648",
            "4294967295",
            "1.7976931348623157E308",
            "9.22337E+18",
            "-9.22337203685478E+18",
            "1.84467e+19",
            "3.402823e+38")) {
      String text = template.formatted(limit).replace('\'', '"');

      assertThatThrownBy(() -> createFixture("").importText(text), "%s", limit)
          .hasMessageContaining("--null-value " + limit);
      assertThatThrownBy(() -> decodeFeed("", text), "%s", limit)
          .hasMessageContaining("--null-value " + limit);
      assertThat(
              listValues(
                  createFixture(", 'null_values': ['%s']".formatted(limit)).importText(text)))
          .containsExactly("null", "2.5");
    }
  }

  @Test
  void onlyATypeThatHoldsALimitAcceptsIt() {
    String text = formatColumn("9223372036854775807", "5");
    ImportFixture fixture = createFixture(", 'types': {'x': 'int64'}");

    assertThatThrownBy(() -> createFixture("").importText(text))
        .hasMessageContaining("COLUMN=int64");
    assertThatThrownBy(() -> createFixture(", 'types': {'x': 'float64'}").importText(text))
        .hasMessageContaining("--null-value");
    assertThat(listValues(fixture.importText(text))).containsExactly("9223372036854775807", "5");
    assertThat(fixture.getNotes()).singleElement().asString().contains("--null-value");
  }

  @Test
  void acceptsACounterThatPassesALimit() {
    assertThat(createFixture("").importText(formatColumn("2147483646", "2147483647"))).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"#N/A N/A", "#N/A Field Not Applicable", "N.A.", "n.a.", "--", ".", "#DIV/0!"})
  void readsMissingMarkersAsNull(String marker) {
    String text = formatColumn(marker, marker, "15");

    assertThat(listValues(createFixture("").importText(text)))
        .containsExactly("null", "null", "15.0");
    assertThat(listValues(decodeFeed("", text))).containsExactly("null", "null", "15.0");
  }

  @ParameterizedTest
  @CsvSource({"withheld, 15.5, 2", "\"withheld\", 15.5, 2", "ND, 1500, 1600"})
  void refusesUnknownMarkersThatOutnumberAmounts(String marker, String first, String second) {
    String text = formatColumn(marker, marker, marker, first, second);

    assertThatThrownBy(() -> createFixture("").importText(text))
        .hasMessageContaining("--null-value");
  }

  @Test
  void editedExportKeepsItsNumbers() {
    String csv =
        "symbol,event_time,known_time,record_id,deleted,x\nA,@,@,1,false,\"1,234.5\"\nA,@,@,2,false,\"2,234.5\"\n"
            .replace("@", "2024-01-02T10:00:00Z");
    String line =
        "{'symbol':'A','event_time':'@','known_time':'@','record_id':%d,'deleted':false,'x':%s}\n"
            .replace("@", "2024-01-02T10:00:00Z")
            .replace('\'', '"');
    var fixture = new ImportFixture("");

    assertThatThrownBy(() ->
            new ImportFixture("")
                .importText(csv + "A,2024-01-02T10:00:00Z,2024-01-02T10:00:00Z,3,false,5"))
        .hasMessageContaining("--thousands-separator");
    assertThat(
            listValues(
                new ImportFixture("")
                    .importText(line.formatted(1, "\"N/A\"") + line.formatted(2, "1.5"))))
        .containsExactly("null", "1.5");
    assertThat(listValues(fixture.importText(csv))).containsExactly("'1,234.5'", "'2,234.5'");
    assertThat(fixture.getNotes()).singleElement().asString().contains("--thousands-separator");
  }

  @Test
  void quotedPricesAreNumbersUnlessTheFileCanBeAnExport() {
    String line =
        "{'symbol':'A','event_time':'@','known_time':'@','record_id':1,'deleted':false,'x':'9.5'}"
            .replace('\'', '"');
    String export = line.replace("@", "2024-01-02T10:00:00Z");
    var fixture = new ImportFixture("");

    assertThat(
            listValues(
                new ImportFixture("").importText(line.replace("@", "2024-01-02T10:00:00+00:00"))))
        .containsExactly("9.5");
    assertThat(listValues(fixture.importText(export))).containsExactly("'9.5'");
    assertThat(fixture.getNotes()).singleElement().asString().contains("--type 'x=float64'");
    assertThat(listValues(new ImportFixture("'types': {'x': 'float64'}").importText(export)))
        .containsExactly("9.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"withheld", "-", ""})
  void refusesAmountsInAColumnThatAMarkerMadeText(String marker) {
    String line = "{\"symbol\": \"A\", \"date\": \"2024-01-02\", \"x\": %s}";
    SourceFile first = createFile("1", line.formatted('"' + marker + '"'));
    SourceFile second = createFile("2", line.formatted("9.5"));
    var decoder = new FeedDecoder(Schema.of(), parseOptions(""));
    var corrected =
        new FeedDecoder(
            Schema.of(), parseOptions(", 'types': {'x': 'float64'}, 'null_values': ['withheld']"));
    List<String> notes = new ArrayList<>();

    decoder.reportNotes(notes::add).decodeBatch(first);
    decoder.decodeBatch(createFile("3", line.formatted("\"9.5\"")));

    assertThatThrownBy(() -> decoder.decodeBatch(second))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContainingAll("--type 'x=string'", "--type 'x=float64'");
    assertThat(notes).singleElement().asString().contains("--type 'x=float64'");
    assertThat(corrected.decodeBatch(first).columns().getFirst().getValue(0)).isNull();
    assertThat(corrected.decodeBatch(second).columns().getFirst().getValue(0)).isEqualTo(9.5);
  }

  @Test
  void importRefusesAmountsInAStringColumnUntilItsTypeIsStated() {
    ImportFixture fixture = createFixture("");
    String amounts = formatColumn("9.5", "withheld", "10.25").replace("01-02", "01-03");
    fixture.importText(formatColumn("withheld"));

    assertThatThrownBy(() -> fixture.importText(amounts)).hasMessageContaining("'x=string'");
    assertThat(
            listValues(
                fixture.withOptions(DATES + ", 'types': {'x': 'string'}").importText(amounts)))
        .containsExactly("'9.5'", "'withheld'", "'10.25'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", 'columns': ['price']"})
  void feedRefusesTimesOfDayAfterZeros(String members) {
    String text = "symbol,date,TIME_M,price\nA,%s,%s,1";
    for (String date : List.of("2024-01-02", "2024-01-02 00:00:00")) {
      var decoder = new FeedDecoder(Schema.of(), parseOptions(members));
      Schema schema =
          decoder.decodeBatch(createFile("1", text.formatted(date, "00:00:00"))).schema();
      var restarted = new FeedDecoder(schema, parseOptions(members));

      assertThatThrownBy(
              () -> decoder.decodeBatch(createFile("2", text.formatted(date, "9:30:00"))))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_ARGUMENT)
          .hasMessageContaining("--event-time date,TIME_M");
      assertThatThrownBy(
              () -> restarted.decodeBatch(createFile("2", text.formatted("2024-01-02", "9:30:00"))))
          .hasMessageContaining("--event-time date,TIME_M");
    }
  }

  @Test
  void feedAcceptsAMidnightAmongTimestamps() {
    String text = "symbol,date,local_time\nA,%s,19:00:00";
    var decoder = new FeedDecoder(Schema.of(), parseOptions(""));
    decoder.decodeBatch(createFile("1", text.formatted("2024-01-01 23:59:59")));

    assertThat(
            decoder.decodeBatch(createFile("2", text.formatted("2024-01-02 00:00:00"))).rowCount())
        .isOne();
  }

  @Test
  void importRefusesTimesOfDayAfterChunksOfZeros() {
    String text =
        IntStream.range(0, 200_000)
            .mapToObj("K%d,2024-01-02,00:00:00\n"::formatted)
            .collect(Collectors.joining("", "symbol,date,time\n", "A,2024-01-03,09:30:00"));

    assertThatThrownBy(() -> createFixture("").importText(text))
        .hasMessageContaining("--event-time date,time");
  }

  @Test
  void feedRefusesTheNameOfATableAsAKey() {
    var decoder = new FeedDecoder(Schema.of(), parseOptions(", 'key_from_filename': true"));
    String text = "date,x\n2024-01-02,1";

    assertThatThrownBy(() -> decoder.decodeBatch(createFile("ACME/prices.csv", text)))
        .hasMessageContaining("symbol=ACME");
    assertThat(decoder.decodeBatch(createFile("prices.csv", text)).getKey(0)).isEqualTo("prices");
  }

  @Test
  void codesStayStrings() {
    assertThat(listValues(createFixture("").importText(formatColumn("I", "I", "F", "4", "7"))))
        .containsExactly("'I'", "'I'", "'F'", "'4'", "'7'");
  }

  @Test
  void missingMarkerInTheFirstJsonRecordDecidesNoType() {
    var decoder = new FeedDecoder(Schema.of(), parseOptions(""));
    String line = "{\"symbol\": \"A\", \"date\": \"2024-01-02\", \"x\": %s}";

    decoder.decodeBatch(createFile("1", line.formatted("\"#N/A N/A\"")));

    assertThat(decoder.decodeBatch(createFile("2", line.formatted("9.5"))).schema().columns())
        .contains(new Schema.Column("x", ColumnType.FLOAT64));
  }

  @ParameterizedTest
  @ValueSource(strings = {"date,price\n2024-01-02,1", "{\"date\": \"2024-01-02\", \"price\": 1}"})
  void readsTheKeyFromPartitionDirectories(String text) {
    ImportFixture fixture = createFixture("");
    List<SourceFile> files =
        Stream.of("ACME", "BRK%2FB+")
            .map(symbol -> createFile("run=3/symbol=%s/part-0".formatted(symbol), text))
            .toList();

    assertThat(fixture.importFiles(files))
        .containsExactly(
            "ACME|2024-01-02T00:00:00Z|2024-01-03T00:00:00Z|0|false|1.0",
            "BRK/B+|2024-01-02T00:00:00Z|2024-01-03T00:00:00Z|0|false|1.0");
    assertThat(fixture.getNotes()).singleElement().asString().contains("'run='");
    assertThat(
            new FeedDecoder(Schema.of(), parseOptions("")).decodeBatch(files.getFirst()).getKey(0))
        .isEqualTo("ACME");
    assertThatThrownBy(() -> createFixture(", 'key_from_filename': true").importFiles(files))
        .hasMessageContaining("Pass --key symbol");
  }

  @ParameterizedTest
  @CsvSource({"date, 2024-01-02T00:00:00Z, 00:00", "'date,time', 2024-01-02T09:30:00Z, 09:30"})
  void readsTimesAndValuesFromPartitionDirectories(
      String eventTime, String expectedTime, String time) {
    String options =
        "'event_time': '%s', 'timezone': 'UTC', 'columns': ['venue', 'lot'], 'types': {'lot': 'float64'}"
            .formatted(eventTime);
    SourceFile file =
        createFile(
            "date=2024-01-02/venue=X/lot=__HIVE_DEFAULT_PARTITION__/0.csv",
            "symbol,time\nA," + time);

    assertThat(createFixture("").withOptions(options).importFiles(List.of(file)).getFirst())
        .startsWith("A|" + expectedTime)
        .endsWith("|'X'|null");
  }

  @ParameterizedTest
  @CsvSource({
    "ACME/prices.csv, BOLT/prices.csv",
    "id=7203/prices.csv, id=6758/prices.csv",
    "part-0.csv, part-1.csv"
  })
  void refusesFileNamesThatMergeOrSplitSeries(String first, String second) {
    assertThatThrownBy(() -> selectFiles(first, second)).hasMessageContaining("symbol=ACME");
  }

  @ParameterizedTest
  @CsvSource({
    "daily/2023/ACME.csv, daily/2024/ACME.csv",
    "year=2024/month=1/ACME.csv, year=2024/month=2/ACME.csv"
  })
  void acceptsOneKeyInDirectoriesOfPeriods(String first, String second) {
    assertThat(selectFiles(first, second)).hasSize(2);
  }

  @Test
  void equalFilesOfTwoPartitionsHaveDifferentIds() {
    var rules = ImportRules.of(ImportRequest.of("d"), null, TimeContext.createLocal());

    assertThat(
            Stream.of("symbol=A/0.csv", "symbol=B/0.csv", "copy/symbol=B/1.csv")
                .map(name ->
                    new Upload(
                        createFile(name, ""),
                        0,
                        CompletableFuture.completedFuture(ContentHash.ZERO)))
                .map(rules::computeFileId)
                .distinct())
        .hasSize(2);
  }

  private static List<String> selectFiles(String firstName, String secondName) {
    List<SourceFile> files =
        List.of(
            createFile(firstName, "date,x\n2024-01-02,1"),
            createFile(secondName, "date,x\n2024-01-03,2"));
    return createFixture(", 'key_from_filename': true").importFiles(files);
  }

  private static ImportFixture createFixture(String members) {
    return new ImportFixture(DATES + members).withKnownDelay("1d");
  }

  private static List<String> decodeFeed(String members, String text) {
    RecordBatch batch =
        new FeedDecoder(Schema.of(), parseOptions(members)).decodeBatch(createFile("t", text));
    return TestRows.formatRows(batch);
  }

  private static ReadOptions parseOptions(String members) {
    return parseMembers(DATES + members);
  }

  private static ReadOptions parseMembers(String members) {
    return ReadOptions.fromJson("{" + members.replace('\'', '"') + "}");
  }

  private static SourceFile createFile(String name, String text) {
    return SourceFile.of(name, (text + "\n").getBytes(UTF_8));
  }

  private static String formatColumn(String... cells) {
    return IntStream.range(0, cells.length)
        .mapToObj(row -> "K%d,2024-01-02,%s".formatted(row, cells[row]))
        .collect(Collectors.joining("\n", "symbol,date,x\n", ""));
  }

  private static List<String> listValues(List<String> rows) {
    return rows.stream()
        .map(row -> row.substring(row.indexOf("|false|") + "|false|".length()))
        .toList();
  }

  @Test
  void refusesAGroupedNumberThatStartsWithZero() {
    var fixture =
        new ImportFixture("'decimal_comma': true, 'thousands_separator': '.'").withKnownDelay("0s");
    String format = "symbol;event_time;x\nA;2024-01-02T10:00Z;1.434,5\nB;2024-01-02T10:00Z;%s\n";

    for (String number : List.of("0.921", "-0.921", "00.500")) {
      assertThatThrownBy(() -> fixture.importText(format.formatted(number)))
          .hasMessageContaining("'%s' is not a number", number);
    }
    assertThat(fixture.importText(format.formatted("0,921")).getLast()).contains("0.921");
    assertThat(fixture.importText(format.formatted("001.234,5").replace('B', 'C')))
        .singleElement()
        .asString()
        .contains("1234.5");
  }

  @Test
  void refusesPeriodsOfDifferentLengthsOnlyWithinAKey() {
    var fixture = new ImportFixture("'period': 'end', 'timezone': 'UTC'").withKnownDelay("1d");
    String format = "symbol,event_time,x\nA,2024-02,11\n%s,2024-Q1,33\n";

    assertThatThrownBy(() -> fixture.importText(format.formatted("A")))
        .hasMessageContaining("is a quarter, but key 'A' also has a month");
    assertThat(fixture.importText(format.formatted("B"))).hasSize(2);
  }

  @Test
  void refusesAPeriodThatWouldReviseAStoredOneOfAnotherLength() {
    var fixture =
        new ImportFixture("'period': 'end', 'timezone': 'UTC'").withRepeats(Repeats.REVISIONS);
    String header = "symbol,event_time,known_time,x\n";
    fixture.importText(header + "A,2024-03,2024-04-15,12\nB,2024-Q1,2024-04-15,30");
    fixture.mergeSegments();

    assertThatThrownBy(() -> fixture.importText(header + "A,2024-Q1,2024-05-15,33"))
        .hasMessageContaining("is a quarter, but would revise a month");
    assertThat(fixture.importText(header + "A,2024-03,2024-05-15,13\nB,2024-Q1,2024-05-15,31"))
        .hasSize(2);
    assertThat(fixture.importText(header + "A,2024-Q2,2024-07-15,40")).hasSize(1);
  }

  @Test
  void removesEachSpellingOfACompressionFromAFileKey() {
    assertThat(List.of("gz", "gzip", "zst", "zstd", "ZSTD", "zip"))
        .allSatisfy(suffix -> assertThat(FileKeys.getKey("ACME.csv." + suffix)).isEqualTo("ACME"));
  }
}
