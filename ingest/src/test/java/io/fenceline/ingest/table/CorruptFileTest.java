package io.fenceline.ingest.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"polars.arrows", "lz4.feather", "deltas.arrow"})
  void releasesTheNativeMemoryOfACorruptArrowFile(String name) throws IOException {
    byte[] valid = Files.readAllBytes(Path.of("src/test/resources/formats", name));
    long initialByteCount = ArrowAllocator.getTotalByteCount();
    int refusalCount = 0;

    for (int index = 0; index < valid.length; index += 2) {
      byte[] bytes = valid.clone();
      bytes[index] ^= 0x40;
      try {
        readFirstChunk(bytes);
      } catch (FencelineException e) {
        refusalCount++;
      }
    }

    assertThat(refusalCount).isPositive();
    assertThat(ArrowAllocator.getTotalByteCount()).isEqualTo(initialByteCount);
  }

  @ParameterizedTest
  @CsvSource({
    "68feffffff07, 1, exceeds the remaining bytes", // A string of 2 GiB.
    "29fcfeffffff07, 1, exceeds the remaining bytes", // A list of two billion structs.
    "fc, 100000, levels deep" // Structs within structs.
  })
  void refusesAParquetFooterThatWouldExhaustMemory(String hex, int count, String expectedCause) {
    byte[] footer = HexFormat.of().parseHex(hex.repeat(count));
    byte[] magic = "PAR1".getBytes(StandardCharsets.US_ASCII);
    ByteBuffer file = ByteBuffer.allocate(footer.length + 12).order(ByteOrder.LITTLE_ENDIAN);
    file.put(magic).put(footer).putInt(footer.length).put(magic);

    assertThatThrownBy(() -> readFirstChunk(file.array())).hasMessageContaining(expectedCause);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 28, Integer.MIN_VALUE})
  void refusesADictionaryDeltaWhoseOffsetsExceedItsData(int endOffset) throws IOException {
    byte[] bytes = Files.readAllBytes(Path.of("src/test/resources/formats/deltas.arrow"));
    // The delta has one value, which follows its two offsets.
    int valueIndex = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("0700.Hong Kong");
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(valueIndex - 4, endOffset);

    assertThatThrownBy(() -> readFirstChunk(bytes))
        .hasMessageMatching("(?s)t: not a complete, valid ARROW file: .*(offsets|data buffer).*");
  }

  @Test
  void refusesAParquetStringThatIsLongerThanItsPage() throws IOException {
    byte[] bytes = Files.readAllBytes(Path.of("src/test/resources/formats/magic.parquet"));
    int valueIndex = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("\b\0\0\0PAR1PAR1");
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(valueIndex, Integer.MAX_VALUE - 2);

    assertThatThrownBy(() -> readFirstChunk(bytes)).hasMessageContaining("exceeds its page");
  }

  private static void readFirstChunk(byte[] bytes) {
    try (var table = TableReader.open(SourceFile.of("t", bytes), ReadOptions.createDefault())) {
      SourceChunk chunk = table.readChunk(List.of(0));
      if (chunk != null) {
        var _ = chunk.decoder().apply(0);
      }
    }
  }
}
