package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentBlobsTest {
  private static final int BYTE_COUNT = 2 * RecentBlobs.PAGE_BYTE_COUNT + 77;

  @Test
  void servesExactlyTheBlobsThatTheRingHasNotOverwritten() {
    var blobs = new RecentBlobs(13 * RecentBlobs.PAGE_BYTE_COUNT);
    for (int newest = 0; newest < 12; newest++) {
      blobs.addBlob(createHeader(newest), createContent(newest));

      for (int part = 0; part <= newest; part++) {
        var target = ByteBuffer.allocate(BYTE_COUNT - 1_000);
        boolean isFound = blobs.readContent(createHeader(part), 1_000, target);
        assertThat(isFound).isEqualTo(newest - part < 4);
        if (isFound) {
          assertThat(target.array())
              .isEqualTo(Arrays.copyOfRange(createContent(part), 1_000, BYTE_COUNT));
        }
      }
    }
  }

  private static RecordHeader createHeader(int part) {
    return new RecordHeader(new BlobId(new GroupId(1), "task", 1, part), BYTE_COUNT, 0);
  }

  private static byte[] createContent(int seed) {
    byte[] content = new byte[BYTE_COUNT];
    new SplittableRandom(seed).nextBytes(content);
    return content;
  }
}
