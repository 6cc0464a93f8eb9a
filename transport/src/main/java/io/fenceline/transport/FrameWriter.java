package io.fenceline.transport;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a connection. A sender writes a lone small frame itself, which saves waking a
 * thread. Bursts and large frames are queued for the writer thread, and share system calls.
 *
 * <p>Invariant: a sender never waits for the peer. Each frame acknowledges what its sender has
 * read, and a frame is written directly only if all unacknowledged bytes fit the socket's send
 * buffer. Thread-safe.
 */
final class FrameWriter {
  static final Runnable NOT_QUEUED = () -> {};
  private static final int MAX_QUEUED_FRAME_COUNT = 200_000;
  private static final int MAX_DIRECT_BYTE_COUNT = 64 << 10;
  private static final int MAX_CANCELLED_CALL_COUNT = 4_096;

  /** A frame that follows a write by less than this is part of a burst. */
  private static final long BURST_GAP_NANOS = 30_000;

  private final Consumer<String> closer;
  private final SharedPayloadSender sharedPayloads = new SharedPayloadSender();

  /** An element is cleared when its frame is taken or withdrawn. */
  private final BlockingQueue<AtomicReference<@Nullable Frame>> queue = new LinkedTransferQueue<>();

  /** The queued frames, and the one that the writer thread has taken. */
  private final AtomicInteger unwrittenFrameCount = new AtomicInteger();

  /** The latest calls that the peer has abandoned, some of which were answered already. */
  private final SequencedSet<Long> cancelledCallIds = new LinkedHashSet<>();

  private final AtomicLong receivedByteCount = new AtomicLong();
  private volatile long acknowledgedByteCount;
  private volatile int directByteLimit;

  /** Null until the handshake has ended. */
  private volatile @Nullable DataOutputStream output;

  // Guarded by outputLock.
  private final ReentrantLock outputLock = new ReentrantLock();
  private long sentByteCount;
  private long lastFlushNanos = System.nanoTime();

  /** {@code closer} closes the connection with a reason. */
  FrameWriter(Consumer<String> closer) {
    this.closer = closer;
  }

  /**
   * Writes or queues {@code frame}. Returns an action that withdraws it if it is still queued, so
   * that a peer that does not read holds no payload of an abandoned call.
   */
  Runnable sendFrame(Frame frame) {
    try {
      return tryWriteDirectly(frame) ? NOT_QUEUED : enqueueFrame(frame);
    } catch (IOException e) {
      closer.accept(e.toString());
      return NOT_QUEUED;
    }
  }

  /** Records a frame from the peer, and the acknowledgement that preceded it. */
  void recordReceivedFrame(Frame frame, long peerReceivedByteCount) {
    receivedByteCount.addAndGet(frame.estimateWireByteCount());
    acknowledgedByteCount = peerReceivedByteCount;
    sharedPayloads.releaseCopies(peerReceivedByteCount);
    if (frame.type().equals(Frame.MEMORY_RECEIPT.type())) {
      sharedPayloads.recordAcceptance();
    }
  }

  /** Runs the writer thread until it is interrupted or {@code stream} fails. */
  void writeQueuedFrames(DataOutputStream stream, int sendBufferByteCount, boolean isLocalPeer) {
    sharedPayloads.setLocalPeer(isLocalPeer);
    directByteLimit = Math.min(MAX_DIRECT_BYTE_COUNT, sendBufferByteCount / 2);
    output = stream;
    try {
      while (true) {
        writeQueuedFrame(queue.take().getAndSet(null), stream);
      }
    } catch (IOException | RuntimeException | InterruptedException e) {
      closer.accept(e.toString());
    } finally {
      closer.accept("the writer stopped");
      sharedPayloads.releaseCopies(Long.MAX_VALUE);
    }
  }

  /** Drops a reply that is queued now or later, whose payloads then are neither read nor sent. */
  void cancelReply(long callId) {
    synchronized (cancelledCallIds) {
      cancelledCallIds.add(callId);
      if (cancelledCallIds.size() > MAX_CANCELLED_CALL_COUNT) {
        cancelledCallIds.removeFirst();
      }
    }
  }

  void discardQueuedFrames() {
    queue.clear();
  }

  private boolean tryWriteDirectly(Frame frame) throws IOException {
    if (unwrittenFrameCount.get() > 0 || frame.hasStreamedPayload() || !outputLock.tryLock()) {
      return false;
    }
    try {
      if (output == null
          || System.nanoTime() - lastFlushNanos < BURST_GAP_NANOS
          || sentByteCount - acknowledgedByteCount + frame.estimateWireByteCount()
              > directByteLimit) {
        return false;
      }
      writeFrame(frame, output);
      flushOutput(output);
      return true;
    } finally {
      outputLock.unlock();
    }
  }

  private Runnable enqueueFrame(Frame frame) {
    if (unwrittenFrameCount.incrementAndGet() > MAX_QUEUED_FRAME_COUNT) {
      closer.accept("more than %d frames are queued".formatted(MAX_QUEUED_FRAME_COUNT));
      return NOT_QUEUED;
    }
    var element = new AtomicReference<@Nullable Frame>(frame);
    queue.add(element);
    return () -> element.set(null);
  }

  private void writeQueuedFrame(@Nullable Frame frame, DataOutputStream stream) throws IOException {
    outputLock.lock();
    try {
      if (frame != null && !isCancelledReply(frame)) {
        Frame offer = sharedPayloads.takeOffer(frame);
        if (offer != null) {
          writeFrame(offer, stream);
        }
        writeFrame(frame, stream);
      }
      if (unwrittenFrameCount.decrementAndGet() == 0) {
        flushOutput(stream);
      }
    } finally {
      outputLock.unlock();
    }
  }

  private boolean isCancelledReply(Frame frame) {
    synchronized (cancelledCallIds) {
      return frame.type().equals(Frame.REPLY) && cancelledCallIds.remove(frame.callId());
    }
  }

  private void writeFrame(Frame frame, DataOutputStream stream) throws IOException {
    stream.writeLong(receivedByteCount.get());
    sentByteCount += frame.estimateWireByteCount();
    frame.writeTo(stream, payload -> sharedPayloads.sharePayload(payload, sentByteCount));
  }

  private void flushOutput(DataOutputStream stream) throws IOException {
    stream.flush();
    lastFlushNanos = System.nanoTime();
  }
}
