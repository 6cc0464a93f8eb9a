package io.fenceline.ingest.importer;

import static io.fenceline.client.ingest.ImportApi.BLOCK_BYTE_COUNT;

import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.Objects;
import java.util.function.IntFunction;

/** Reads the concatenation of blocks, of which all but the last are full. Not thread-safe. */
final class BlockChannel implements SeekableByteChannel {
  private final IntFunction<UploadBlock> blocks;
  private final long byteCount;
  private long position;
  private boolean isOpen = true;

  BlockChannel(IntFunction<UploadBlock> blocks, long byteCount) {
    this.blocks = blocks;
    this.byteCount = byteCount;
  }

  @Override
  public int read(ByteBuffer target) {
    if (position >= byteCount) {
      return -1;
    }
    long offset = position % BLOCK_BYTE_COUNT;
    int length =
        (int)
            Math.min(target.remaining(), Math.min(BLOCK_BYTE_COUNT - offset, byteCount - position));
    blocks.apply((int) (position / BLOCK_BYTE_COUNT)).copyBytes((int) offset, length, target);
    position += length;
    return length;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public SeekableByteChannel position(long newPosition) {
    position = Objects.checkIndex(newPosition, Long.MAX_VALUE);
    return this;
  }

  @Override
  public long size() {
    return byteCount;
  }

  @Override
  public int write(ByteBuffer source) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public void close() {
    isOpen = false;
  }
}
