package io.fenceline.transport;

import static io.fenceline.transport.SharedMemory.PAGE_BYTE_COUNT;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one connection's payloads from the peer's {@link SharedMemory}. Confined to the reader,
 * except for {@link #closeMemory}.
 */
final class SharedPayloadReceiver {
  private volatile @Nullable FileChannel memory;
  private boolean hasUnacknowledgedPages;

  /** Returns whether the peer is on this host, and lets this process open its memory. */
  boolean openMemory(Frame offer) {
    closeMemory();
    try {
      memory =
          ((SharedMemory.Location) offer.decodeBody(SharedPayloadSender.LOCATION_CODEC))
              .openFile(StandardOpenOption.READ);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Reads what {@link SharedPayloadSender#writeCopy} wrote, and then the payload. */
  Payload readPayload(DataInputStream input, int byteCount, Payload.Reader reader)
      throws IOException {
    FileChannel file = memory;
    if (file == null) {
      throw new IOException("A payload is in shared memory that the peer has not offered");
    }
    int expectedChecksum = input.readInt();
    int[] pageIndexes = new int[Math.ceilDiv(byteCount, PAGE_BYTE_COUNT)];
    for (int index = 0; index < pageIndexes.length; index++) {
      pageIndexes[index] = input.readInt();
    }
    hasUnacknowledgedPages = true;
    var pages = new CheckedInputStream(new PageInput(file, pageIndexes), new CRC32C());
    Payload payload = reader.readPayload(new DataInputStream(pages), byteCount);
    if ((int) pages.getChecksum().getValue() != expectedChecksum) {
      payload.getSource().releaseMemory();
      throw new IOException("The peer has reused the shared memory of a payload");
    }
    return payload;
  }

  /** Returns whether pages have been read since the last call. */
  boolean takeAcknowledgementDue() {
    boolean isDue = hasUnacknowledgedPages;
    hasUnacknowledgedPages = false;
    return isDue;
  }

  void closeMemory() {
    try (FileChannel _ = memory) {
      memory = null;
    } catch (IOException _) {
      // Nothing was written.
    }
  }

  private static final class PageInput extends InputStream {
    private final FileChannel file;
    private final int[] pageIndexes;
    private int position;

    PageInput(FileChannel file, int[] pageIndexes) {
      this.file = file;
      this.pageIndexes = pageIndexes;
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int pageOffset = position % PAGE_BYTE_COUNT;
      int count =
          file.read(
              ByteBuffer.wrap(bytes, offset, Math.min(length, PAGE_BYTE_COUNT - pageOffset)),
              (long) pageIndexes[position / PAGE_BYTE_COUNT] * PAGE_BYTE_COUNT + pageOffset);
      position += Math.max(0, count);
      return count;
    }
  }
}
