package io.fenceline.ingest.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hardwood.metadata.CompressionCodec;
import io.fenceline.client.ingest.ReadOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetReaderTest {
  private static final ReadOptions OPTIONS = ReadOptions.createDefault();
  private static final Path FIXTURES = Path.of("src/test/resources/formats");

  @ParameterizedTest
  @ValueSource(strings = {"dictionary", "plain", "version-2", "delta"})
  void readsTheCellsOfTheArrowFileInChunksOfAnySize(String encoding) throws IOException {
    var arrowFile = SourceFile.of("arrow", FIXTURES.resolve("pages.arrow"));
    List<List<String>> expected = readRows(ArrowIpcReader.open(arrowFile, OPTIONS), 1_000);
    var file = SourceFile.of(encoding, FIXTURES.resolve("pages-" + encoding + ".parquet"));

    for (int maxRowCount : List.of(1, 44, 45, 128, 1_000)) {
      assertThat(readRows(new ParquetReader(file, OPTIONS), maxRowCount))
          .hasSize(300)
          .isEqualTo(expected);
      for (int maxRetainedByteCount : List.of(0, 2_000, 20_000)) {
        assertThat(readRows(new ParquetReader(file, OPTIONS, maxRetainedByteCount), maxRowCount))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void refusesAPageWithAWrongChecksum() throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve("pages-dictionary.parquet"));
    bytes[new String(bytes, ISO_8859_1).indexOf("S0")] = 'T';

    assertThatThrownBy(() -> readRows(new ParquetReader(SourceFile.of("t", bytes), OPTIONS), 1_000))
        .hasMessageContainingAll("column 'symbol'", "wrong checksum");
  }

  @Test
  void refusesAnUncompressedPageThatIsShorterThanDeclared() {
    assertThatThrownBy(() ->
            HardwoodInternals.decompressBytes(
                CompressionCodec.UNCOMPRESSED, ByteBuffer.allocate(7), 8))
        .hasMessage("a page holds 7 bytes instead of 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ns", "polars", "pages-plain"})
  void refusesConcatenatedFiles(String firstName) throws IOException {
    String first = Files.readString(FIXTURES.resolve(firstName + ".parquet"), ISO_8859_1);
    String other = Files.readString(FIXTURES.resolve("types.parquet"), ISO_8859_1);

    for (String suffix : List.of(first, first + first, other)) {
      var file = SourceFile.of("t", (first + suffix).getBytes(ISO_8859_1));
      assertThatThrownBy(() -> new ParquetReader(file, OPTIONS))
          .hasMessageContaining("a concatenation of Parquet files");
    }
  }

  @Test
  void readsColumnsWhoseDecodedPagesExceedTheHeap() throws IOException {
    List<Integer> indexes = IntStream.range(0, 40).boxed().toList();
    try (var reader =
        new ParquetReader(SourceFile.of("t", FIXTURES.resolve("long-pages.parquet")), OPTIONS)) {
      SourceChunk chunk = reader.readChunk(indexes, 10);

      assertThat(indexes).map(index -> chunk.decoder().apply(index).getText(9)).containsOnly("7");
      assertThat(reader.readChunk(indexes, 10).rowCount()).isEqualTo(10);
    }
  }

  @Test
  void readsPandasMetadataWithNonFiniteNumbers() {
    String json =
        "{\"attributes\": [NaN, -Infinity], \"index_columns\": [{\"name\": \"record_id\"}]}";

    assertThatThrownBy(() ->
            FrameMetadata.checkIndex(
                SourceFile.of("t", new byte[0]), Map.of("pandas", json), List.of()))
        .hasMessageContaining("reset_index");
  }

  @Test
  void readsAPaddedFileWhoseValuesContainTheMagic() throws IOException {
    byte[] bytes = Files.readAllBytes(FIXTURES.resolve("magic.parquet"));
    int footerLength =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    String padded =
        new StringBuilder(new String(bytes, ISO_8859_1))
            .insert(bytes.length - 8 - footerLength, "\0".repeat(100_000))
            .toString();

    assertThat(
            readRows(
                new ParquetReader(SourceFile.of("t", padded.getBytes(ISO_8859_1)), OPTIONS), 1))
        .containsExactly(List.of("PAR1PAR1"));
  }

  /** Decodes the chunks from last to first, after the reader has closed. */
  private static List<List<String>> readRows(FormatReader reader, int maxRowCount)
      throws IOException {
    List<Integer> indexes = IntStream.range(0, reader.getColumnNames().size()).boxed().toList();
    List<SourceChunk> chunks = new ArrayList<>();
    try (reader) {
      for (SourceChunk chunk; (chunk = reader.readChunk(indexes, maxRowCount)) != null; ) {
        chunks.add(chunk);
      }
    }
    List<List<String>> rows = new ArrayList<>();
    for (SourceChunk chunk : chunks.reversed()) {
      List<SourceColumn> columns = indexes.stream().map(chunk.decoder()::apply).toList();
      rows.addAll(
          0,
          IntStream.range(0, chunk.rowCount())
              .mapToObj(row -> columns.stream().map(column -> getCell(column, row)).toList())
              .toList());
    }
    return rows;
  }

  /** The file with plain pages has INT96 times, which declare no zone. */
  private static String getCell(SourceColumn column, int row) {
    String text = column.getText(row);
    return column instanceof SourceColumn.Timestamps ? text.replace("Z", "") : text;
  }
}
