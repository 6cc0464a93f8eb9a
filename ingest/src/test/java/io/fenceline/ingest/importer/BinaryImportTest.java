package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.table.SourceFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BinaryImportTest {
  private static final String UTC = "'timezone': 'UTC'";
  private static final Path FIXTURES = Path.of("src/test/resources/formats");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ms.parquet",
        "us.parquet",
        "ns.parquet",
        "polars.parquet",
        "lz4.feather",
        "polars.arrow",
        "polars.arrows",
        "legacy.arrows"
      })
  void readsEveryFormatAndUnitAsTheSameRows(String name) {
    assertThat(
            new ImportFixture("'timezone': 'America/New_York'").importFile(FIXTURES.resolve(name)))
        .containsExactly(
            "NA|2024-01-02T14:30:00.250Z|2024-01-04T04:59:59.999999999Z|0|false|-2.4307|4000000000|null|null|'null'",
            "0700.Hong Kong é|2024-01-02T14:30:01.250Z|2024-01-04T04:59:59.999999999Z|0|false|null|null|0.5|true|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ns.parquet", "lz4.feather", "polars.arrows"})
  void refusesATruncatedFile(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve(name));
    var file = SourceFile.of(name, Arrays.copyOf(bytes, bytes.length - 40));

    assertThatThrownBy(() -> new ImportFixture(UTC).importFiles(List.of(file)))
        .hasMessageStartingWith(name + ": not a complete, valid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ns.parquet",
        "polars.parquet",
        "pages-version-2.parquet",
        "pages-plain.parquet",
        "pages-delta.parquet",
        "lz4.feather",
        "polars.arrows"
      })
  @Timeout(60)
  void readsOrRefusesACorruptFile(String name) throws IOException {
    var random = new SplittableRandom(1);
    for (int index = 0; index < 300; index++) {
      byte[] bytes = Files.readAllBytes(FIXTURES.resolve(name));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      try {
        new ImportFixture(UTC).importFiles(List.of(SourceFile.of(name, bytes)));
      } catch (FencelineException e) {
        assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(ErrorCode.INVALID_INPUT);
      }
    }
  }

  @Test
  void readsLz4BuffersOfSeveralLinkedBlocks() {
    assertThat(new ImportFixture(UTC).importFile(FIXTURES.resolve("linked-blocks.arrow")))
        .hasSize(2)
        .allMatch(row -> row.endsWith("|'" + "x".repeat(40_000) + "'"));
  }

  @Test
  void refusesAnLz4BufferWithAWrongChecksum() throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve("linked-blocks.arrow"));
    bytes[new String(bytes, ISO_8859_1).indexOf("Hong")] = 'K';

    assertThatThrownBy(() -> new ImportFixture(UTC).importBytes("t", bytes))
        .hasMessageContaining("wrong checksum");
  }

  @Test
  void refusesTheYear3023() {
    assertThatThrownBy(
            () -> new ImportFixture(UTC).importFile(FIXTURES.resolve("year-3023.parquet")))
        .hasMessageContaining("row 2, column 'event_time': '3023-01-02T14:30:01.250Z' is outside");
  }

  @Test
  void refusesANestedColumnUnlessItIsLeftOut() {
    Path file = FIXTURES.resolve("nested.parquet");

    assertThatThrownBy(() -> new ImportFixture(UTC).importFile(file))
        .hasMessageContainingAll("column 'levels", "--columns");
    assertThat(
            new ImportFixture("'timezone': 'UTC', 'columns': ['ratio']").importFile(file).getLast())
        .endsWith("|false|0.5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"decimals.parquet", "decimals.arrow"})
  void keepsEveryDigitOfDecimalTimesAndRecordIds(String name) {
    var fixture =
        new ImportFixture(
            "'time_unit': 's', 'timezone': 'America/Sao_Paulo', 'types': {'symbol': 'float64'}");

    assertThat(fixture.importFile(FIXTURES.resolve(name)))
        .containsExactly(
            "1.2345678E7|2016-10-12T11:33:20.123456789Z|2016-10-17T01:59:59.999999999Z|1152921504606846977|false|9.007199254740992E15");
    assertThat(fixture.getNotes()).anyMatch(note -> note.contains("only missing values"));
    assertThat(fixture.getSchema().columns().getLast().type()).isEqualTo(ColumnType.FLOAT64);
  }

  @Test
  void readsInt96TimesInTheGivenTimeZone() {
    Path file = FIXTURES.resolve("pages-plain.parquet");

    assertThat(new ImportFixture("'timezone': 'America/New_York'").importFile(file).get(1))
        .startsWith("S1|1970-01-01T05:00:01.000003Z|");
    assertThatThrownBy(() -> new ImportFixture("").importFile(file))
        .hasMessageContaining("--timezone");
  }

  @Test
  void refusesADecimalKeyThatAFloatWouldRound() {
    var fixture =
        new ImportFixture(
            "'time_unit': 's', 'key': ['record_id'], 'types': {'record_id': 'float64'}");

    assertThatThrownBy(() -> fixture.importFile(FIXTURES.resolve("decimals.parquet")))
        .hasMessageContaining("'1152921504606846977' has more digits than a float64");
  }

  @Test
  void refusesAFloatRecordIdThatMayHaveLostDigits() {
    var fixture =
        new ImportFixture(
            "'timezone': 'UTC', 'time_unit': 's', 'record_id': 'float_id', 'types': {'symbol': 'int64'}");

    assertThatThrownBy(() -> fixture.importFile(FIXTURES.resolve("decimals.parquet")))
        .hasMessageContainingAll("row 1, column 'float_id'", "may have lost digits");
  }

  @Test
  void appliesNullValuesToTypedColumns() {
    var fixture =
        new ImportFixture(
            "'timezone': 'UTC', 'null_values': ['-2.4307', '4000000000', '0.50', 'null']");

    assertThat(fixture.importFile(FIXTURES.resolve("ns.parquet")))
        .map(row -> row.substring(row.indexOf("|false|")))
        .containsExactly("|false|null|null|null|null|null", "|false|null|null|null|true|null");
  }

  @Test
  void readsTheDictionaryDeltasOfAnArrowFile() {
    assertThat(new ImportFixture(UTC).importFile(FIXTURES.resolve("deltas.arrow")))
        .isEqualTo(new ImportFixture(UTC).importFile(FIXTURES.resolve("lz4.feather")));
  }

  @Test
  void notesTheUnitOfAParquetDuration() {
    var fixture = new ImportFixture("'timezone': 'UTC', 'columns': ['latency']");

    assertThat(fixture.importFile(FIXTURES.resolve("types.parquet")).getFirst()).endsWith("|1500");
    assertThat(fixture.getNotes())
        .containsExactly(
            "Column 'latency' holds durations, which were read as counts of milliseconds");
  }

  @ParameterizedTest
  @ValueSource(strings = {"types.parquet", "types.arrow"})
  void readsBytesAsTextWithANoteOrRefusesThem(String name) {
    var fixture = new ImportFixture("'timezone': 'UTC', 'columns': ['code']");

    assertThat(fixture.importFile(FIXTURES.resolve(name)).getFirst()).endsWith("|'ab'");
    assertThat(fixture.getNotes())
        .containsExactly("Column 'code' holds bytes, which were read as UTF-8 text");
    assertThatThrownBy(
            () -> new ImportFixture("'columns': ['uuid']").importFile(FIXTURES.resolve(name)))
        .hasMessageContainingAll("row 1, column 'uuid'", "such as UUIDs as strings");
  }

  @Test
  void refusesAnArrowStreamThatDoesNotEndWithItsFile() throws IOException {
    byte[] stream = Files.readAllBytes(FIXTURES.resolve("polars.arrows"));
    byte[] twoStreams = ByteBuffer.allocate(2 * stream.length).put(stream).put(stream).array();
    byte[] truncated = Arrays.copyOf(stream, stream.length - 2);

    assertThatThrownBy(() -> new ImportFixture(UTC).importBytes("t", twoStreams))
        .hasMessageContaining("a file holds one stream");
    assertThatThrownBy(() -> new ImportFixture(UTC).importBytes("t", truncated))
        .hasMessageContaining("ends within a message");
  }

  @ParameterizedTest
  @CsvSource({
    "504b0304, Zip",
    "28b52ffd, Zstd",
    "fd377a585a00, xz",
    "1f8b08000000000002030b700c320400a508424204000000, inside gzip"
  })
  void namesAnUnsupportedOrTruncatedContainer(String hexPrefix, String expectedName) {
    assertThatThrownBy(
            () -> new ImportFixture(UTC).importBytes("t", HexFormat.of().parseHex(hexPrefix)))
        .hasMessageContaining(expectedName);
  }
}
