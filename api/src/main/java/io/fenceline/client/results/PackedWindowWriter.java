package io.fenceline.client.results;

import io.fenceline.core.FencelineException;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writes the content coding of an Arrow download that omits what rows repeat. docs/http.md
 * specifies it, and {@link PackedArrowStream} decodes it. Several frames are encoded at once, and
 * written in order by those threads. Not thread-safe.
 */
public final class PackedWindowWriter implements AutoCloseable {
  public static final String CONTENT_CODING = "packed-windows";

  /** In place of a count, keeps the previous window's key table or codes. */
  static final int UNCHANGED = -1;

  static final int MAX_SHORT_CODE_KEY_COUNT = 1 << Character.SIZE;

  /** The first frame is small, so that the receiver starts soon. Larger ones save wake-ups. */
  private static final int FIRST_FRAME_BYTE_COUNT = 128 << 10;

  private static final int FULL_FRAME_BYTE_COUNT = 512 << 10;

  /** A frame keeps the blobs of its windows in memory. */
  private static final int MAX_FRAME_WINDOW_COUNT = 1_024;

  // A further frame starts only while the unwritten ones, or the only one, have fewer bytes.
  private static final int MAX_UNWRITTEN_BYTE_COUNT = 4 * FULL_FRAME_BYTE_COUNT;
  private static final int MAX_OVERLAPPED_FRAME_BYTE_COUNT = 8 << 20;

  /** Takes one frame at a time, on any thread. */
  public interface FrameSink {
    void writeFrame(ByteBuffer frame) throws IOException;
  }

  /** {@code write} completes with the frame's encoder, which is then free. */
  private record Frame(
      int byteCount, CompletableFuture<?> encoding, CompletableFuture<PackedFrameEncoder> write) {}

  private final List<String> outputNames;
  private final FrameSink output;
  private final Executor executor;
  private final Queue<Frame> unwrittenFrames = new ArrayDeque<>();
  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
  private long unwrittenByteCount;
  private int minFrameByteCount = FIRST_FRAME_BYTE_COUNT;

  // The frame that has not started, and the keys of the windows before it and at its end.
  private final List<Consumer<PackedFrameEncoder>> parts = new ArrayList<>();
  private int partByteCount;
  private Supplier<ResultKeys> previousKeys = () -> PackedRows.INITIAL_KEYS;
  private Supplier<ResultKeys> lastKeys = previousKeys;

  public PackedWindowWriter(List<String> outputNames, FrameSink output, Executor executor) {
    this.outputNames = outputNames;
    this.output = output;
    this.executor = executor;
    parts.add(PackedFrameEncoder::addOutputNames);
  }

  /** The arrays of {@code window} must not change afterwards. */
  public void addWindow(WindowResult window) throws IOException {
    addPart(window.getRowCount(), window::keys, encoder -> encoder.addWindow(window));
  }

  /** Adds all rows of a window. It can reference {@code blob} until {@link #releaseBlobs}. */
  public void addWindow(ResultBlob blob, long window) throws IOException {
    addPart(
        blob.getEntry(window).rowCount(),
        () -> blob.readKeys(window),
        encoder -> encoder.addWindow(blob, window));
  }

  /** Encodes the added windows, so that it no longer references their blobs. */
  public void releaseBlobs() throws IOException {
    if (!parts.isEmpty()) {
      startFrame(Runnable::run);
    }
    for (Frame frame : unwrittenFrames) {
      awaitWrite(frame.encoding());
    }
    ResultKeys keys = lastKeys.get();
    lastKeys = () -> keys;
    previousKeys = lastKeys;
  }

  /** Writes the remaining windows, and the empty frame that ends the stream. */
  public void finishTable() throws IOException {
    if (!parts.isEmpty()) {
      startFrame(Runnable::run);
    }
    awaitWrite(lastWrite);
    output.writeFrame(ByteBuffer.allocate(Integer.BYTES));
  }

  /** Waits for the frames in progress. Their failure has been thrown, or follows another. */
  @Override
  public void close() {
    lastWrite.exceptionally(_ -> null).join();
  }

  private void addPart(int rowCount, Supplier<ResultKeys> keys, Consumer<PackedFrameEncoder> part)
      throws IOException {
    if (rowCount == 0) {
      return;
    }
    parts.add(part);
    lastKeys = keys;
    partByteCount =
        Math.toIntExact(
            partByteCount
                + PackedFrameEncoder.WINDOW_HEADER_BYTE_COUNT
                + rowCount * (Character.BYTES + (long) outputNames.size() * Double.BYTES));
    if (partByteCount >= minFrameByteCount || parts.size() >= MAX_FRAME_WINDOW_COUNT) {
      startFrame(executor);
    }
  }

  private void startFrame(Executor frameExecutor) throws IOException {
    PackedFrameEncoder encoder = awaitEncoder();
    List<Consumer<PackedFrameEncoder>> frameParts = List.copyOf(parts);
    Supplier<ResultKeys> keys = previousKeys;
    int byteCount = partByteCount;
    CompletableFuture<?> encoding =
        CompletableFuture.runAsync(
            () -> {
              encoder.startFrame(keys.get(), byteCount);
              frameParts.forEach(part -> part.accept(encoder));
            },
            frameExecutor);
    CompletableFuture<PackedFrameEncoder> write =
        encoding.thenCombine(lastWrite, (_, _) -> writeFrame(encoder));
    unwrittenFrames.add(new Frame(byteCount, encoding, write));
    unwrittenByteCount += byteCount;
    lastWrite = write;
    parts.clear();
    partByteCount = 0;
    previousKeys = lastKeys;
    minFrameByteCount = FULL_FRAME_BYTE_COUNT;
  }

  /** Reuses the encoder of a written frame, if there is one or it has to wait for one. */
  private PackedFrameEncoder awaitEncoder() throws IOException {
    PackedFrameEncoder encoder = null;
    while (!unwrittenFrames.isEmpty()
        && (unwrittenByteCount
                >= (unwrittenFrames.size() == 1
                    ? MAX_OVERLAPPED_FRAME_BYTE_COUNT
                    : MAX_UNWRITTEN_BYTE_COUNT)
            || (encoder == null && unwrittenFrames.element().write().isDone()))) {
      Frame frame = unwrittenFrames.remove();
      unwrittenByteCount -= frame.byteCount();
      encoder = awaitWrite(frame.write());
    }
    return encoder == null ? new PackedFrameEncoder(outputNames) : encoder;
  }

  private PackedFrameEncoder writeFrame(PackedFrameEncoder encoder) {
    try {
      output.writeFrame(encoder.finishFrame());
      return encoder;
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private static <T> T awaitWrite(CompletableFuture<T> write) throws IOException {
    try {
      return write.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw FencelineException.from(e);
    }
  }
}
