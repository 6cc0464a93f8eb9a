package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.SourceFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The layouts and spellings that vendors use, and what each must still refuse. */
class OrdinaryInputTest {
  private static final String HEADER = "symbol,event_time,x\n";
  private static final String ROW = "A,2024-01-02,1\n";
  private static final String CLOSES = "'timezone': 'America/New_York', 'session_close': 'XNYS'";

  @ParameterizedTest
  @CsvSource({"T1,STRING", "true,BOOLEAN", "1.5,FLOAT64", "2024-01-02,STRING"})
  void givesAnEmptyColumnTheTypeOfItsFirstValue(String value, ColumnType type) {
    var fixture = createFixture("");
    fixture.importText(HEADER + "A,2024-01-02,\n");
    assertThat(fixture.getNotes()).singleElement().asString().contains("[x]", "first value");

    assertThat(fixture.importText(HEADER + "A,2024-01-03," + value))
        .singleElement()
        .asString()
        .contains(value);
    assertThat(fixture.getSchema().columns()).containsExactly(new Schema.Column("x", type));
    assertThat(fixture.importText(HEADER + "A,2024-01-02,\n")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"T,2", "\nCopyright 2024 Example", "Total,,3", ",Total,3", "a,b,c,d,e"})
  void skipsAFooterButNoRowOfData(String footer) {
    var fixture = createFixture("'footer_rows': 1");

    assertThat(fixture.importText(HEADER + ROW + "B,2024-01-02,2\n" + footer + "\n\n")).hasSize(2);
    assertThatThrownBy(() -> fixture.importText(HEADER + ROW + "C,2024-01-02,2\n"))
        .hasMessageContainingAll("line 3", "holds data");
    assertThatThrownBy(() -> fixture.importText(HEADER + ROW + "C,2024-01-02"))
        .hasMessageContaining("holds data");
  }

  @Test
  void letsALaterFileOmitAColumnThatAFlagNames() {
    var fixture = createFixture("'types': {'x': 'int64'}, 'column_null_values': {'x': ['?']}");
    String narrowText = "symbol,event_time\nB,2024-01-02";
    assertThatThrownBy(() -> fixture.importText(narrowText))
        .hasMessageContaining("--type names [x]");
    fixture.importText(HEADER + ROW);

    assertThat(fixture.importText(narrowText)).hasSize(1);
    assertThatThrownBy(() ->
            fixture
                .withOptions("'timezone': 'UTC', 'types': {'x': 'float64'}")
                .importText(narrowText))
        .hasMessageContaining("--type names [x]");
  }

  @Test
  void skipsTheFooterOfSeveralChunks() {
    String rows =
        IntStream.range(0, 120_000)
            .mapToObj("K%d,2024-01-02,1\n"::formatted)
            .collect(Collectors.joining());

    assertThat(createFixture("'footer_rows': 2").importText(HEADER + rows + "T,120000\nEnd"))
        .hasSize(120_000);
  }

  @Test
  void skipsRowsByPrefixAndKeepsLineNumbers() {
    var fixture = createFixture("'skip_prefixes': ['HDR,', 'Total', '#']");
    String text =
        "HDR,2024-01-02,7\r\n" + HEADER + ROW + "Total,2024-01-02,1\n#,\"open\nT,2024-01-02,2\n";

    assertThatThrownBy(() -> fixture.importText(text + "B,2024-01-02,x"))
        .hasMessageContaining("line 7");
    assertThat(fixture.importText(text + "Total"))
        .extracting(row -> row.charAt(0))
        .containsExactly('A', 'T');
    assertThat(fixture.getNotes()).containsExactly("Rows with a --skip-prefix were skipped: 4");
  }

  @Test
  void skipsOnlyTheEmptyRowsOfHolidays() {
    var fixture = new ImportFixture(CLOSES).withKnownDelay("0s");
    String text = HEADER + "A,2024-01-12,1\nA,2024-01-15,.\nA,2024-01-16,\nA,2024-01-17,2\n";

    assertThat(fixture.importText(text))
        .hasSize(3)
        .last()
        .asString()
        .contains("2024-01-17T21:00:00Z")
        .endsWith("2.0");
    assertThat(fixture.getNotes()).singleElement().asString().endsWith(": 1");
    assertThat(fixture.importText(text + "A,2024-01-20,\nA,2024-01-22,3\n"))
        .singleElement()
        .asString()
        .endsWith("3.0");
    assertThat(fixture.getSkippedRowCount()).isEqualTo(3);
    assertThat(fixture.importText(HEADER + "B,2024-01-15,\n")).isEmpty();
    for (String row : List.of("B,2024-01-15,1", "B,2100-01-04,")) {
      assertThatThrownBy(() -> fixture.importText(HEADER + row))
          .hasMessageContaining("not the day of a session");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-02          | 'period': 'end'                           | 2024-02-29T00:00:00Z
          202402           | 'period': 'start'                         | 2024-02-01T00:00:00Z
          2024M2           | 'period': 'end'                           | 2024-02-29T00:00:00Z
          2024Q2           | 'period': 'start'                         | 2024-04-01T00:00:00Z
          2024-q4          | 'period': 'end'                           | 2024-12-31T00:00:00Z
          2023             | 'period': 'end'                           | 2023-12-31T00:00:00Z
          Q1 2024          | 'period': 'end', 'time_format': 'Q%q %Y'  | 2024-03-31T00:00:00Z
          Jun-24           | 'period': 'end', 'time_format': '%b-%y'   | 2024-06-30T00:00:00Z
          02/2024          | 'period': 'end', 'time_format': 'MM/yyyy' | 2024-02-29T00:00:00Z
          20240102 9:30:00 | 'time_format': '%Y%m%d %H:%M:%S'          | 2024-01-02T09:30:00Z
          2/1/2024 0930    | 'time_format': '%d/%m/%Y %H%M'            | 2024-01-02T09:30:00Z
          """)
  void readsAnEventTime(String text, String options, String expected) {
    assertThat(createFixture(options).importText(HEADER + "A," + text + ",1"))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2024-01-02 | 'period': 'end'
          20241      | 'period': 'end'
          2024-13    | 'period': 'end'
          2024-05    | 'period': 'end', 'time_format': '%Y-%d'
          2024-05    | 'period': 'end', 'time_format': 'yyyy-ww'
          2024-01    | 'time_format': '%Y-%m'
          2024112    | 'time_format': '%Y%m%d'
          """)
  void refusesATimeOfAnotherForm(String text, String options) {
    assertThatThrownBy(() -> createFixture(options).importText(HEADER + "A," + text + ",1"))
        .hasMessageContaining("line 2");
  }

  @ParameterizedTest
  @CsvSource({"end,2024-03-28T20:00:00Z", "start,2024-01-02T21:00:00Z"})
  void takesTheNearestSessionOfAPeriod(String period, String expected) {
    var fixture = new ImportFixture(CLOSES + ", 'period': '" + period + "'").withKnownDelay("0s");

    assertThat(fixture.importText(HEADER + "A,2024Q1,1"))
        .singleElement()
        .asString()
        .contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1970-10-01,true",
    "1970-01-20 00:00:00,true",
    "1970-01-01,false",
    "1970-01-20 17:23:25,false",
    "1970-01-20T00:00:05,false",
    "1970-01-20T00:10,false"
  })
  void acceptsOnlyAWrittenDateIn1970BesideRecentTimes(String time, boolean isAccepted) {
    String text = HEADER + ROW + "B," + time + ",1";

    if (isAccepted) {
      assertThat(createFixture("").importText(text)).hasSize(2);
    } else {
      assertThatThrownBy(() -> createFixture("").importText(text))
          .hasMessageContaining("decades later");
    }
  }

  @Test
  void readsASkippedMidnightAmongMidnightsAsADate() {
    var fixture = new ImportFixture("'timezone': 'Africa/Cairo'").withKnownDelay("1d");
    String text = HEADER + "A,2024-04-26T00:00:00,1\nA,2024-04-27T";

    assertThatThrownBy(() -> fixture.importText(text + "00:01:00,2"))
        .hasMessageContaining("does not exist");
    assertThat(fixture.importText(text + "00:00:00,2"))
        .isEqualTo(
            new ImportFixture("'timezone': 'Africa/Cairo'")
                .withKnownDelay("1d")
                .importText(HEADER + "A,2024-04-26,1\nA,2024-04-27,2"));
  }

  @Test
  void acceptsAnEmptyPartOfAKeyExceptTheFirst() {
    var fixture = createFixture("'key': ['symbol', 'a', 'b']");
    String header = "symbol,a,b,event_time\n";

    assertThat(fixture.importText(header + "A,,,2024-01-02\nA,x,,2024-01-02\nA,,x,2024-01-02"))
        .extracting(row -> row.split("\\|", 2)[0])
        .containsExactly("A::", "A:x:", "A::x");
    assertThatThrownBy(() -> fixture.importText(header + ",x,y,2024-01-02"))
        .hasMessageContaining("is empty");
  }

  @Test
  void identifiesARecordByItsTextId() {
    var fixture =
        new ImportFixture("'record_id': 'id', 'types': {'id': 'string'}")
            .withRepeats(Repeats.REVISIONS);
    String header = "symbol,event_time,known_time,id,x\n";
    String row = "A,2024-01-02T10:00Z,2024-01-02T1%d:00Z,%s,%d\n";

    List<String> first =
        fixture.importText(
            header
                + row.formatted(1, "e-7", 1)
                + row.formatted(1, "e-8", 1)
                + row.formatted(1, "12", 1));
    String revision = fixture.importText(header + row.formatted(2, "e-7", 2)).getFirst();

    // Stored ids depend on these hashes.
    assertThat(first)
        .extracting(OrdinaryInputTest::getRecordId)
        .containsExactly("7401607336168464480", "7461230186724515019", "12");
    assertThat(getRecordId(revision)).isEqualTo(getRecordId(first.getFirst()));
    assertThat(revision).contains("e-7");
  }

  @Test
  void keepsTheSpellingsOfAnIntegerApartAsTextIds() {
    String rows =
        Stream.of("7", "007", "+7", "7.0", "0", "-0")
            .map("A,2024-01-02,%s\n"::formatted)
            .collect(Collectors.joining());

    assertThat(
            createFixture("'record_id': 'x', 'types': {'x': 'string'}").importText(HEADER + rows))
        .extracting(OrdinaryInputTest::getRecordId)
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @Test
  void readsZstandardAndZipFiles() throws IOException {
    byte[] text = (HEADER + ROW).getBytes(UTF_8);
    List<String> expected = createFixture("").importText(HEADER + ROW);

    assertThat(createFixture("").importBytes("t", Zstd.compress(text))).isEqualTo(expected);
    assertThat(createFixture("").importBytes("t", createZip("d/", "d/t.csv", "__MACOSX/._t.csv")))
        .isEqualTo(expected);
    assertThat(
            createFixture("'key_from_filename': true, 'columns': ['x']")
                .importFiles(
                    List.of(
                        SourceFile.of("B.csv.zip", createZip("t")),
                        SourceFile.of("C.zst", Zstd.compress(text)))))
        .extracting(row -> row.split("\\|", 2)[0])
        .containsExactly("B", "C");
  }

  @Test
  void refusesDamagedOrAmbiguousArchives() throws IOException {
    byte[] zstd = Zstd.compress((HEADER + ROW + "B,2024-01-02,12345").getBytes(UTF_8));
    byte[] zip = createZip("t.csv");
    zip[new String(zip, ISO_8859_1).indexOf(ROW)] = 'B';

    for (byte[] bytes :
        List.of(
            Arrays.copyOf(zstd, zstd.length - 2),
            zip,
            createZip("a.csv", "b.csv"),
            Arrays.copyOf(zip, 60))) {
      assertThatThrownBy(() -> createFixture("").importBytes("t", bytes))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_INPUT);
    }
  }

  private static String getRecordId(String row) {
    return row.split("\\|", -1)[3];
  }

  private static byte[] createZip(String... names) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setLevel(Deflater.NO_COMPRESSION);
      for (String name : names) {
        zip.putNextEntry(new ZipEntry(name));
        zip.write((name.endsWith("/") ? "" : HEADER + ROW).getBytes(UTF_8));
      }
    }
    return bytes.toByteArray();
  }

  private static ImportFixture createFixture(String options) {
    return new ImportFixture("'timezone': 'UTC'" + (options.isEmpty() ? "" : ", " + options))
        .withKnownDelay("1d");
  }
}
