package io.fenceline.transport;

import io.fenceline.transport.codec.CompactCodec;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's large payloads through {@link SharedMemory}, once the peer has opened it.
 * Until then, and while pages are short, they pass through the socket.
 *
 * <p>Invariant: a page is reused only after the peer has acknowledged its frame, or after the
 * connection has closed. A peer that then still reads it finds a wrong checksum. Thread-safe.
 */
final class SharedPayloadSender {
  static final CompactCodec LOCATION_CODEC = CompactCodec.of(SharedMemory.Location.class);

  /** A peer that is paused leaves most pages to the others. */
  static final int MAX_SENT_PAGE_COUNT = SharedMemory.PAGE_COUNT / 4;

  private static final int MIN_BYTE_COUNT = 128 << 10;

  /** {@code endByteCount} is the acknowledgement that covers the copy's frame. */
  private record SentCopy(SharedMemory.Copy copy, long endByteCount) {}

  private final Queue<SentCopy> sentCopies = new ArrayDeque<>();
  private volatile int sentPageCount;
  private volatile boolean isAccepted;

  /** Confined to the writer thread. */
  private boolean needsOffer;

  /** Called on the writer thread, before its first frame. */
  void setLocalPeer(boolean isLocal) {
    needsOffer = isLocal;
  }

  /** Returns the offer of this process's memory if {@code frame} is the first that could use it. */
  @Nullable Frame takeOffer(Frame frame) {
    if (!needsOffer || frame.payloads().stream().noneMatch(SharedPayloadSender::isLarge)) {
      return null;
    }
    needsOffer = false;
    SharedMemory memory = SharedMemory.findProcessMemory();
    return memory == null
        ? null
        : Frame.encode(0, Frame.MEMORY_OFFER, memory.getLocation(), LOCATION_CODEC);
  }

  void recordAcceptance() {
    isAccepted = true;
  }

  /** Returns the copy that stands for {@code payload} in its frame, or null to send its bytes. */
  SharedMemory.@Nullable Copy sharePayload(Payload payload, long endByteCount) {
    if (!isAccepted
        || !isLarge(payload)
        || sentPageCount + payload.getByteCount() / SharedMemory.PAGE_BYTE_COUNT
            > MAX_SENT_PAGE_COUNT) {
      return null;
    }
    SharedMemory.Copy copy = payload.retainSharedCopy();
    if (copy != null) {
      synchronized (this) {
        sentCopies.add(new SentCopy(copy, endByteCount));
        sentPageCount += copy.pageIndexes.length;
      }
    }
    return copy;
  }

  static void writeCopy(SharedMemory.Copy copy, DataOutputStream output) throws IOException {
    output.writeInt(copy.checksum);
    for (int pageIndex : copy.pageIndexes) {
      output.writeInt(pageIndex);
    }
  }

  /** Releases the pages of the frames within the peer's {@code acknowledgedByteCount}. */
  void releaseCopies(long acknowledgedByteCount) {
    if (sentPageCount == 0) {
      return;
    }
    synchronized (this) {
      while (!sentCopies.isEmpty()
          && sentCopies.element().endByteCount() <= acknowledgedByteCount) {
        SharedMemory.Copy copy = sentCopies.remove().copy();
        sentPageCount -= copy.pageIndexes.length;
        copy.releaseReference();
      }
    }
  }

  private static boolean isLarge(Payload payload) {
    return payload.getByteCount() >= MIN_BYTE_COUNT;
  }
}
