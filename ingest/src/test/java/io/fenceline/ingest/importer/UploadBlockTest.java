package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.ingest.sort.ScratchSpace;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UploadBlockTest {
  @Test
  void readsEveryRangeUntilTheDiskChangesAPage(@TempDir Path directory) throws IOException {
    var random = new Random(1);
    byte[] content = new byte[100_001];
    random.nextBytes(content);
    try (var space = new ScratchSpace(directory);
        var receiver = new UploadReceiver(new ByteArrayInputStream(content), space)) {
      // Fills the heap's share, so that the upload is in a file.
      space.storeBlock(new byte[8 << 20]);
      Upload upload = receiver.receiveFiles(ImportRequest.of("d").withBundle(false)).getFirst();
      SeekableByteChannel channel = upload.file().content().openChannel();

      for (int count = 0; count < 200; count++) {
        int from = random.nextInt(content.length);
        int to = random.nextBoolean() ? content.length : random.nextInt(from, content.length);
        var target = ByteBuffer.allocate(to - from);
        channel.position(from).read(target);
        assertThat(target.array()).isEqualTo(Arrays.copyOfRange(content, from, to));
      }
      try (Stream<Path> files = Files.list(directory)) {
        byte[] damage = {(byte) ~content[0]};
        Files.write(files.findFirst().orElseThrow(), damage, StandardOpenOption.WRITE);
      }

      for (int byteCount : new int[] {1, content.length}) {
        assertThatThrownBy(() -> channel.position(0).read(ByteBuffer.allocate(byteCount)))
            .hasMessageContaining("disk has damaged");
      }
    }
  }
}
