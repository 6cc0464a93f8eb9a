package io.fenceline.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.transport.Payload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PagePoolTest {
  private static final int BYTE_COUNT = 2 * PagePool.PAGE_BYTE_COUNT + 77;
  private static final int POOL_BYTE_COUNT = 16 * PagePool.PAGE_BYTE_COUNT;

  private final PagePool pool = new PagePool(POOL_BYTE_COUNT);

  @Test
  void keepsTheNewestBlobsWithoutGrowing() throws IOException {
    for (int newest = 0; newest < 12; newest++) {
      cacheBlob(newest);

      for (int part = 0; part <= newest; part++) {
        PagedContent content = pool.retainCachedBlob(createHeader(part));
        assertThat(content != null).isEqualTo(newest - part < 5);
        if (content != null) {
          assertThat(copyBytes(content)).isEqualTo(createContent(part));
          content.releaseMemory();
        }
      }
    }
    assertThat(pool.getAllocatedByteCount()).isEqualTo(POOL_BYTE_COUNT);
  }

  @Test
  void reusesNoPageThatAReaderHolds() throws IOException {
    cacheBlob(0);
    PagedContent content = pool.retainCachedBlob(createHeader(0));
    for (int part = 1; part < 12; part++) {
      cacheBlob(part);
    }

    assertThat(copyBytes(content)).isEqualTo(createContent(0));
    content.releaseMemory();
    assertThatThrownBy(() -> copyBytes(content)).hasMessageContaining("released");
  }

  @Test
  void takesBackThePagesOfAnInterruptedTransfer() {
    for (int part = 0; part < 12; part++) {
      assertThatThrownBy(() -> pool.readPayload(openInput(0), 2 * BYTE_COUNT))
          .isInstanceOf(EOFException.class);
    }
    assertThat(pool.getAllocatedByteCount()).isLessThanOrEqualTo(POOL_BYTE_COUNT);
  }

  private void cacheBlob(int part) throws IOException {
    Payload payload = pool.readPayload(openInput(part), BYTE_COUNT);
    pool.cacheBlob(createHeader(part), (PagedContent) payload.getSource());
    payload.getSource().releaseMemory();
  }

  private static DataInputStream openInput(int seed) {
    return new DataInputStream(new ByteArrayInputStream(createContent(seed)));
  }

  private static byte[] copyBytes(PagedContent content) throws IOException {
    var output = new ByteArrayOutputStream();
    content.writeTo(output);
    return output.toByteArray();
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
