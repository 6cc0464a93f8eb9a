package io.fenceline.store.tier;

import io.fenceline.core.ByteRange;
import io.fenceline.transport.Payload;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Downloaded ranges of one object, at their offsets in a sparse temporary file, so that slow
 * readers take no heap. The file closes once its payloads are sent, or else when it is garbage.
 * Thread-safe.
 */
final class ObjectSpool implements Closeable {
  private static final int BUFFER_BYTE_COUNT = 64 << 10;

  /** Smaller gaps between ranges cost less than another request. */
  private static final int MIN_GAP_BYTE_COUNT = 64 << 10;

  private static final int MAX_REQUEST_COUNT = 16;

  private final FileChannel channel;
  private final AtomicInteger userCount = new AtomicInteger(1);

  ObjectSpool(Path directory) throws IOException {
    channel =
        FileChannel.open(
            directory.resolve(UUID.randomUUID() + ".spool"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  /** Returns the ranges to request: those that cover {@code ranges} and omit their largest gaps. */
  static List<ByteRange> planRequests(List<ByteRange> ranges) {
    List<ByteRange> gaps = new ArrayList<>();
    List<ByteRange> sorted =
        ranges.stream()
            .filter(range -> range.byteCount() > 0)
            .sorted(Comparator.comparingInt(ByteRange::offset))
            .toList();
    if (sorted.isEmpty()) {
      return List.of();
    }
    int start = sorted.getFirst().offset();
    int end = start;
    for (ByteRange range : sorted) {
      if (range.offset() - end >= MIN_GAP_BYTE_COUNT) {
        gaps.add(new ByteRange(end, range.offset() - end));
      }
      end = Math.max(end, range.getEnd());
    }
    List<ByteRange> requests = new ArrayList<>();
    for (ByteRange gap :
        gaps.stream()
            .sorted(Comparator.comparingInt(ByteRange::byteCount).reversed())
            .limit(MAX_REQUEST_COUNT - 1)
            .sorted(Comparator.comparingInt(ByteRange::offset))
            .toList()) {
      requests.add(new ByteRange(start, gap.offset() - start));
      start = gap.getEnd();
    }
    requests.add(new ByteRange(start, end - start));
    return requests;
  }

  /** Stores the body of the response for {@code range}, and returns its size. */
  int writeRange(ByteRange range, InputStream body) throws IOException {
    var input = new DataInputStream(body);
    byte[] buffer = new byte[Math.min(BUFFER_BYTE_COUNT, range.byteCount())];
    for (int offset = range.offset(); offset < range.getEnd(); offset += buffer.length) {
      ByteBuffer piece =
          ByteBuffer.wrap(buffer, 0, Math.min(buffer.length, range.getEnd() - offset));
      input.readFully(buffer, 0, piece.limit());
      while (piece.hasRemaining()) {
        channel.write(piece, (long) offset + piece.position());
      }
    }
    return range.byteCount();
  }

  /**
   * Returns the concatenation of stored ranges, which can be sent once, even after {@link #close}.
   */
  Payload createPayload(List<ByteRange> ranges) {
    userCount.incrementAndGet();
    return Payload.ofSource(
        ranges.stream().mapToInt(ByteRange::byteCount).sum(),
        output -> {
          try (var _ = this) {
            for (ByteRange range : ranges) {
              copyRange(range, output);
            }
          }
        });
  }

  @Override
  public void close() throws IOException {
    if (userCount.decrementAndGet() == 0) {
      channel.close();
    }
  }

  private void copyRange(ByteRange range, OutputStream output) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(Math.min(BUFFER_BYTE_COUNT, range.byteCount()));
    for (int offset = range.offset(); offset < range.getEnd(); offset += buffer.position()) {
      buffer.clear().limit(Math.min(buffer.capacity(), range.getEnd() - offset));
      if (channel.read(buffer, offset) < 0) {
        throw new EOFException("The spool file ends at offset " + offset);
      }
      output.write(buffer.array(), 0, buffer.position());
    }
  }
}
