package io.fenceline.ingest.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.RootAllocator;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream.BlockSize;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorOutputStream.Parameters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class Lz4FrameCodecTest {
  private static final int BLOCK_BYTE_COUNT = 1 << 16;

  /** The counts are those at which their encoding grows, and one that prevents compression. */
  @ParameterizedTest
  @ValueSource(ints = {0, 14, 15, 269, 270, 1_000, BLOCK_BYTE_COUNT})
  void restoresLinkedBlocksAndRequiresTheDeclaredLength(int literalCount) throws IOException {
    var random = new SplittableRandom(1);
    byte[] expected = new byte[2 * BLOCK_BYTE_COUNT + 5_000];
    for (int index = 0; index < expected.length; index++) {
      boolean isLiteral = index < 2_000 || index % BLOCK_BYTE_COUNT < literalCount;
      expected[index] = isLiteral ? (byte) random.nextInt() : expected[index - 2_000];
    }
    var frame = new ByteArrayOutputStream();
    try (var output =
        new FramedLZ4CompressorOutputStream(
            frame, new Parameters(BlockSize.K64, true, true, true))) {
      output.write(expected);
    }

    try (var allocator = new RootAllocator();
        ArrowBuf compressed = allocator.buffer((long) Long.BYTES + frame.size())) {
      compressed.writeLong(expected.length);
      compressed.writeBytes(frame.toByteArray());
      try (ArrowBuf actual = new Lz4FrameCodec().doDecompress(allocator, compressed)) {
        assertThat(actual.nioBuffer()).isEqualTo(ByteBuffer.wrap(expected));
      }

      compressed.setLong(0, expected.length + 1L);
      assertThatThrownBy(() -> new Lz4FrameCodec().doDecompress(allocator, compressed))
          .hasMessageContaining("bytes instead of");
    }
  }
}
