package io.fenceline.gateway.parquet;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.table.TableColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A Parquet file whose chunks are in a local file. Its footer and the chunks' checksums stay in
 * memory. Immutable.
 */
public final class StoredParquetFile {
  private final Path path;
  private final ParquetLayout layout;
  private final int columnCount;
  private final int[] checksums;

  private StoredParquetFile(Path path, ParquetLayout layout, int columnCount, int[] checksums) {
    this.path = path;
    this.layout = layout;
    this.columnCount = columnCount;
    this.checksums = checksums;
  }

  public Path getPath() {
    return path;
  }

  public ParquetLayout getLayout() {
    return layout;
  }

  /** Reads from {@code file}, and fails with {@code CORRUPT_DATA} at a damaged chunk. */
  public ParquetLayout.ChunkSource createChunkSource(RandomAccessFile file) {
    return (rowGroup, _, _) -> column -> readChunk(file, rowGroup * columnCount + column);
  }

  private byte[] readChunk(RandomAccessFile file, int chunk) {
    long offset = layout.countBytesBefore(chunk);
    byte[] bytes = new byte[(int) (layout.countBytesBefore(chunk + 1) - offset)];
    try {
      file.seek(offset);
      file.readFully(bytes);
      if (computeChecksum(bytes) != checksums[chunk]) {
        throw new IOException("its checksum differs");
      }
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA, "Cannot read chunk %d of %s: %s".formatted(chunk, path, e), e);
    }
    return bytes;
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  /** Appends row groups to {@code output}, which writes to {@code path}. Not thread-safe. */
  public static final class Writer {
    private final Path path;
    private final OutputStream output;
    private final int columnCount;
    private final ParquetLayout.Builder layout;
    private final IntArrayList checksums = new IntArrayList();

    public Writer(Path path, OutputStream output, List<TableColumn> columns) {
      this.path = path;
      this.output = output;
      columnCount = columns.size();
      layout = new ParquetLayout.Builder(columns);
    }

    public void addRowGroup(int rowCount, List<ColumnChunk> chunks) {
      layout.addRowGroup(rowCount, chunks.stream().map(ColumnChunk::description).toList());
      try {
        for (ColumnChunk chunk : chunks) {
          checksums.add(computeChecksum(chunk.bytes()));
          output.write(chunk.bytes());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    public StoredParquetFile finishFile() throws IOException {
      output.flush();
      return new StoredParquetFile(path, layout.build(), columnCount, checksums.toIntArray());
    }
  }
}
