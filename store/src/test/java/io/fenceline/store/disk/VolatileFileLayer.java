package io.fenceline.store.disk;

import io.fenceline.core.disk.PacedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Records what a power loss would leave of append-only files: the names that existed at a sync of
 * their directory, and the bytes that were written before a sync of their file.
 */
final class VolatileFileLayer implements PacedDisk.FileLayer {
  private final boolean hasDirectIo;
  private final Set<Path> durableNames = ConcurrentHashMap.newKeySet();
  private final Map<Path, Long> durableByteCounts = new ConcurrentHashMap<>();

  VolatileFileLayer(boolean hasDirectIo) {
    this.hasDirectIo = hasDirectIo;
  }

  @Override
  public FileChannel openChannel(Path path, OpenOption... options) throws IOException {
    if (!hasDirectIo && Arrays.stream(options).map(Object::toString).anyMatch("DIRECT"::equals)) {
      throw new IOException("Invalid argument");
    }
    return new VolatileChannel(path, FileChannel.open(path, options));
  }

  /** Writes the files to {@code target} as a power loss at this moment would leave them. */
  void copyDurableFiles(Path target) throws IOException {
    Map<Path, Long> byteCounts = Map.copyOf(durableByteCounts);
    for (Path path : List.copyOf(durableNames)) {
      if (Files.exists(path)) {
        Files.write(
            target.resolve(path.getFileName()),
            Arrays.copyOf(Files.readAllBytes(path), byteCounts.getOrDefault(path, 0L).intValue()));
      }
    }
  }

  private final class VolatileChannel extends FileChannel {
    private final Path path;
    private final FileChannel channel;

    VolatileChannel(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
      if (Files.isDirectory(path)) {
        PackFile.listPacks(path).forEach(pack -> durableNames.add(pack.path()));
      } else {
        durableByteCounts.put(path, channel.size());
      }
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
      return channel.write(source, position);
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      return channel.read(target, position);
    }

    @Override
    protected void implCloseChannel() throws IOException {
      channel.close();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
      return channel.write(sources, offset, length);
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long size() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock tryLock(long position, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }
  }
}
