package io.fenceline.ingest.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.SourceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinaryImportTest {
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
        "polars.arrows"
      })
  void readsEveryFormatAndUnitAsTheSameRows(String name) {
    assertThat(
            new ImportFixture("'timezone': 'America/New_York'").importFile(FIXTURES.resolve(name)))
        .containsExactly(
            "NA|2024-01-02T14:30:00.250Z|2024-01-03T05:00:00Z|0|false|-2.4307|4000000000|null|null|'null'",
            "0700.Hong Kong é|2024-01-02T14:30:01.250Z|2024-01-03T05:00:00Z|0|false|null|null|0.5|true|null");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ns.parquet", "lz4.feather", "polars.arrows"})
  void refusesATruncatedFile(String name) throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve(name));
    var file = SourceFile.of(name, Arrays.copyOf(bytes, bytes.length - 40));

    assertThatThrownBy(() -> new ImportFixture("").importFiles(List.of(file)))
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
        new ImportFixture("").importFiles(List.of(SourceFile.of(name, bytes)));
      } catch (FencelineException e) {
        assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(ErrorCode.INVALID_INPUT);
      }
    }
  }

  @Test
  void readsLz4BuffersOfSeveralLinkedBlocks() {
    assertThat(new ImportFixture("").importFile(FIXTURES.resolve("linked-blocks.arrow")))
        .hasSize(2)
        .allMatch(row -> row.endsWith("|'" + "x".repeat(40_000) + "'"));
  }

  @Test
  void refusesTheYear3023() {
    assertThatThrownBy(
            () -> new ImportFixture("").importFile(FIXTURES.resolve("year-3023.parquet")))
        .hasMessageContaining("row 2, column 'event_time': '3023-01-02T14:30:01.250Z' is outside");
  }

  @Test
  void refusesANestedColumnUnlessItIsLeftOut() {
    Path file = FIXTURES.resolve("nested.parquet");

    assertThatThrownBy(() -> new ImportFixture("").importFile(file))
        .hasMessageContainingAll("column 'levels", "--columns");
    assertThat(new ImportFixture("'columns': ['ratio']").importFile(file).getLast())
        .endsWith("|false|0.5");
  }
}
