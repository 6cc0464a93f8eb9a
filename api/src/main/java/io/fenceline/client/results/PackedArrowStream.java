package io.fenceline.client.results;

import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultKeys;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The Arrow IPC stream that a {@link PackedWindowWriter}'s output stands for. Not thread-safe. */
public final class PackedArrowStream extends InputStream {
  private final InputStream input;
  private final List<String> outputNames;
  private final ArrowBatchEncoder encoder;
  private final Queue<ByteBuffer> unreadParts = new ArrayDeque<>();
  private ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private ResultKeys keys = PackedRows.INITIAL_KEYS;
  private char[] codeScratch = {};
  private double[][] columns = {};
  private boolean hasEnded;

  /** Waits for the first frame of {@code input}. */
  public PackedArrowStream(InputStream input) throws IOException {
    this.input = input;
    readFrame();
    outputNames = ResultKeys.of(KeyTable.readFrom(frame, frame.getInt())).toList();
    encoder = new ArrowBatchEncoder(outputNames.size(), ByteBuffer::allocate);
    unreadParts.add(ArrowMessages.encodeSchema(outputNames));
  }

  @Override
  public int read() throws IOException {
    byte[] buffer = new byte[1];
    return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    ByteBuffer part = peekPart();
    if (part == null) {
      return length == 0 ? 0 : -1;
    }
    int byteCount = Math.min(length, part.remaining());
    if (!part.get(buffer, offset, byteCount).hasRemaining()) {
      unreadParts.remove();
    }
    return byteCount;
  }

  /** Reads without a copy. The array is valid until the next read. Returns null at the end. */
  public @Nullable ByteBuffer readPart() throws IOException {
    return peekPart() == null ? null : unreadParts.remove();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private @Nullable ByteBuffer peekPart() throws IOException {
    if (unreadParts.isEmpty() && !hasEnded) {
      decodeBatch();
    }
    return unreadParts.peek();
  }

  private void decodeBatch() throws IOException {
    while (!encoder.isFull() && !hasEnded) {
      if (frame.hasRemaining()) {
        decodeWindow();
      } else {
        readFrame();
      }
    }
    if (!encoder.isEmpty()) {
      unreadParts.addAll(encoder.takeBatch());
    }
    if (hasEnded) {
      unreadParts.add(ArrowMessages.encodeEnd());
    }
  }

  /** Overwrites the arrays of the previous window, which the encoder has copied. */
  private void decodeWindow() {
    long windowEnd = frame.getLong();
    long asOfTime = frame.getLong();
    int keyCount = frame.getInt();
    if (keyCount != PackedWindowWriter.UNCHANGED) {
      keys = new ResultKeys(KeyTable.readFrom(frame, keyCount), keys.getCodes());
    }
    int codeCount = frame.getInt();
    if (codeCount != PackedWindowWriter.UNCHANGED) {
      keys = new ResultKeys(keys.getTable(), decodeCodes(codeCount));
    }
    if (columns.length == 0 || columns[0].length < keys.getCount()) {
      columns = new double[outputNames.size()][keys.getCount() + keys.getCount() / 4];
    }
    for (double[] column : columns) {
      frame.asDoubleBuffer().get(column, 0, keys.getCount());
      frame.position(frame.position() + keys.getCount() * Double.BYTES);
    }
    encoder.addRows(windowEnd, asOfTime, keys, columns);
  }

  private int[] decodeCodes(int count) {
    int[] codes = count == keys.getCount() ? keys.getCodes() : new int[count];
    if (keys.getTable().getKeyCount() > PackedWindowWriter.MAX_SHORT_CODE_KEY_COUNT) {
      frame.asIntBuffer().get(codes);
      frame.position(frame.position() + count * Integer.BYTES);
      return codes;
    }
    if (codeScratch.length < count) {
      codeScratch = new char[count];
    }
    frame.asCharBuffer().get(codeScratch, 0, count);
    frame.position(frame.position() + count * Character.BYTES);
    widenCodes(codeScratch, codes);
    return codes;
  }

  private static void widenCodes(char[] codes, int[] result) {
    for (int row = 0; row < result.length; row++) {
      result[row] = codes[row];
    }
  }

  private void readFrame() throws IOException {
    readBytes(Integer.BYTES);
    readBytes(frame.getInt());
    // Reading to the response's end lets the connection be reused.
    hasEnded = !frame.hasRemaining() && input.read() < 0;
  }

  /** A failed read leaves the frame empty, so that no later call decodes a part of it. */
  private void readBytes(int byteCount) throws IOException {
    if (frame.capacity() < byteCount) {
      frame = ByteBuffer.allocate(byteCount + byteCount / 4).order(ByteOrder.LITTLE_ENDIAN);
    }
    if (input.readNBytes(frame.limit(0).array(), 0, byteCount) < byteCount) {
      throw new EOFException("the packed windows end without their last frame");
    }
    frame.limit(byteCount);
  }
}
