package io.fenceline.gateway.runs;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.segment.DiskSpace;
import io.fenceline.protocol.gate.PreviewRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Holds the result blobs of one preview in a file that is already unlinked. Thread-safe. */
final class PreviewSpool implements AutoCloseable {
  private static final long MAX_BYTE_COUNT = 4L << 30;

  /** The JDK copies each transfer to a direct buffer of its size, and keeps that buffer. */
  private static final int TRANSFER_BYTE_COUNT = 256 << 10;

  private final Path directory;
  private final FileChannel channel;
  private final AtomicLong endOffset = new AtomicLong();

  PreviewSpool(Path directory) {
    this.directory = directory;
    try {
      Path file = Files.createTempFile(Files.createDirectories(directory), "preview", null);
      channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw createDiskError(e);
    }
  }

  /** Returns a reference whose part number is its offset in the file. */
  BlobRef addBlob(byte[] content) {
    long offset = endOffset.getAndAdd(content.length);
    try {
      if (offset + content.length > MAX_BYTE_COUNT) {
        throw new FencelineException(
            ErrorCode.LIMIT_EXCEEDED,
            "The preview exceeds %d GiB. Narrow it with from and to"
                .formatted(MAX_BYTE_COUNT >> 30));
      }
      if (content.length > DiskSpace.measure(directory).getSpillAllowance()) {
        throw new IOException("no space for %d more bytes".formatted(content.length));
      }
      for (int count = 0; count < content.length; ) {
        count += channel.write(wrapTransfer(content, count), offset + count);
      }
    } catch (IOException e) {
      throw createDiskError(e);
    }
    return new BlobRef(
        new BlobId(GroupId.CATALOG, PreviewRequest.BLOB_RESOURCE, 0, offset),
        ContentHash.of(content),
        content.length,
        List.of());
  }

  byte[] readBlob(BlobRef blob) {
    byte[] content = new byte[blob.byteCount()];
    try {
      for (int count = 0, readCount = 0;
          count < content.length && readCount >= 0;
          count += readCount) {
        readCount = channel.read(wrapTransfer(content, count), blob.blobId().part() + count);
      }
    } catch (IOException e) {
      throw createDiskError(e);
    }
    if (!blob.hasContent(content)) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "The gateway's disk damaged the preview");
    }
    return content;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private FencelineException createDiskError(IOException cause) {
    return new FencelineException(
        ErrorCode.DISK_FULL,
        "The gateway cannot hold the preview in %s: %s".formatted(directory, cause.getMessage()),
        cause);
  }

  private static ByteBuffer wrapTransfer(byte[] content, int offset) {
    return ByteBuffer.wrap(content, offset, Math.min(TRANSFER_BYTE_COUNT, content.length - offset));
  }
}
