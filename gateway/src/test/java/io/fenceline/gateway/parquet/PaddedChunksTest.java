package io.fenceline.gateway.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;

class PaddedChunksTest {
  /** The row counts cross the sizes at which a varint grows, and the end of a Zstandard block. */
  @Test
  void pageFillsItsChunkWithAnyNullCount() throws IOException {
    for (int firstRowCount : new int[] {1, 980, 16_110, 129_030}) {
      for (int rowCount = firstRowCount; rowCount < firstRowCount + 40; rowCount++) {
        for (int nullCount : new int[] {0, rowCount / 2, rowCount}) {
          checkChunk(rowCount, nullCount);
        }
      }
    }
  }

  private static void checkChunk(int rowCount, int nullCount) throws IOException {
    double[] values = IntStream.range(nullCount, rowCount).asDoubleStream().toArray();
    double[] nulls = new double[nullCount];
    Arrays.fill(nulls, Double.NaN);

    byte[] chunk = PaddedChunks.encodeChunk(List.of(nulls, values));

    var input = new ByteArrayInputStream(chunk);
    PageHeader header = Util.readPageHeader(input);
    assertThat(chunk.length).isEqualTo(PaddedChunks.describeChunk(rowCount).byteCount());
    assertThat(header.getCompressed_page_size()).isEqualTo(input.available());
    ByteBuffer page =
        ByteBuffer.wrap(Zstd.decompress(input.readAllBytes(), header.getUncompressed_page_size()))
            .order(ByteOrder.LITTLE_ENDIAN);
    page.position(Integer.BYTES + page.getInt(0));
    double[] actual = new double[page.remaining() / Double.BYTES];
    page.asDoubleBuffer().get(actual);
    assertThat(Arrays.mismatch(actual, values)).isEqualTo(-1);
  }
}
