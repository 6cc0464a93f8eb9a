package io.fenceline.ingest.importer;

import static io.fenceline.client.ingest.ImportApi.BLOCK_BYTE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.ingest.sort.ScratchSpace;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class UploadReceiverTest {
  private static final int BYTE_COUNT = 3 * BLOCK_BYTE_COUNT + 5;

  @TempDir private Path directory;
  private ScratchSpace space;

  @BeforeEach
  void createSpace() {
    space = new ScratchSpace(directory);
  }

  @AfterEach
  void closeSpace() {
    space.close();
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, BLOCK_BYTE_COUNT, 3 * BLOCK_BYTE_COUNT, BYTE_COUNT})
  void restoresAndHashesAFileSentInEitherOrder(int byteCount) throws IOException {
    byte[] bytes = new byte[byteCount];
    new SplittableRandom(1).nextBytes(bytes);
    int offset = (int) ImportApi.findTailOffset(byteCount);
    var tailFirst =
        new SequenceInputStream(
            new ByteArrayInputStream(bytes, offset, byteCount - offset),
            new ByteArrayInputStream(bytes, 0, offset));

    Upload[] uploads = {
      receiveFile(new ByteArrayInputStream(bytes), null), receiveFile(tailFirst, (long) byteCount)
    };

    for (Upload upload : uploads) {
      assertThat(Arrays.mismatch(readBytes(upload), bytes)).isEqualTo(-1);
      assertThat(upload.contentHash()).isCompletedWithValue(hashBlocks(bytes));
    }
  }

  @Test
  void failsTheReadersOfATruncatedFile() throws IOException {
    Upload upload =
        receiveFile(new ByteArrayInputStream(new byte[BYTE_COUNT - 1]), (long) BYTE_COUNT);

    assertThatThrownBy(() -> readBytes(upload)).hasMessageContaining("tail_first_byte_count");
    assertThat(upload.contentHash()).isCompletedExceptionally();
  }

  @Test
  void refusesBytesBeyondTheFile() throws IOException {
    Upload upload =
        receiveFile(new ByteArrayInputStream(new byte[BYTE_COUNT + 1]), (long) BYTE_COUNT);

    assertThatThrownBy(() -> Futures.await(upload.contentHash()))
        .hasMessageContaining("tail_first_byte_count");
  }

  private Upload receiveFile(InputStream body, Long tailFirstByteCount) throws IOException {
    try (var receiver = new UploadReceiver(body, space)) {
      return receiver
          .receiveFiles(
              tailFirstByteCount == null
                  ? ImportRequest.of("d").withBundle(false)
                  : ImportRequest.of("d").withTailFirstFile("upload", tailFirstByteCount))
          .getFirst();
    }
  }

  private static byte[] readBytes(Upload upload) throws IOException {
    return Channels.newInputStream(upload.file().content().openChannel()).readAllBytes();
  }

  private static ContentHash hashBlocks(byte[] bytes) {
    MessageDigest digest = ContentHash.createDigest();
    for (int offset = 0; offset < bytes.length; offset += 4 << 20) {
      digest.update(
          ContentHash.of(bytes, offset, Math.min(4 << 20, bytes.length - offset)).toBytes());
    }
    return ContentHash.fromDigest(digest);
  }
}
