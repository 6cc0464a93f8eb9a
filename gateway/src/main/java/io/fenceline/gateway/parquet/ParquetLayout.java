package io.fenceline.gateway.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.table.TableColumn;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/**
 * The footer of a Parquet file and the offsets of its column chunks. With a source of those chunks,
 * it writes any byte range of the file. Immutable.
 */
public final class ParquetLayout {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  /** A footer takes about 40 bytes for each chunk, and 10 times that while it is built. */
  private static final int MAX_CHUNK_COUNT = 250_000;

  private final int columnCount;
  private final long rowCount;

  /** The offset of each chunk, by row group and then by column, and lastly of the footer. */
  private final long[] offsets;

  private final byte[] footer;

  /** Supplies the bytes of chunks. */
  public interface ChunkSource {
    /** Returns the chunks of the columns in [firstColumn, endColumn), by column index. */
    IntFunction<byte[]> openRowGroup(int rowGroup, int firstColumn, int endColumn)
        throws IOException;
  }

  private ParquetLayout(int columnCount, long rowCount, long[] offsets, byte[] footer) {
    this.columnCount = columnCount;
    this.rowCount = rowCount;
    this.offsets = offsets;
    this.footer = footer;
  }

  public long getRowCount() {
    return rowCount;
  }

  public long getByteCount() {
    return offsets[offsets.length - 1] + footer.length;
  }

  public int countHeapBytes() {
    return footer.length + Long.BYTES * offsets.length;
  }

  /** Returns the bytes of all chunks before the chunk with this index in the file. */
  long countBytesBefore(int chunk) {
    return offsets[chunk] - MAGIC.length;
  }

  /** Writes the file's bytes in [start, end). */
  public void writeRange(long start, long end, ChunkSource source, OutputStream output)
      throws IOException {
    writeOverlap(MAGIC, 0, start, end, output);
    int endChunk = Math.min(findChunk(end - 1) + 1, offsets.length - 1);
    int chunk = Math.max(0, findChunk(start));
    while (chunk < endChunk) {
      int groupStart = chunk - chunk % columnCount;
      int groupEnd = Math.min(endChunk, groupStart + columnCount);
      IntFunction<byte[]> chunks =
          source.openRowGroup(chunk / columnCount, chunk - groupStart, groupEnd - groupStart);
      for (; chunk < groupEnd; chunk++) {
        byte[] bytes = chunks.apply(chunk - groupStart);
        if (bytes.length != offsets[chunk + 1] - offsets[chunk]) {
          throw new IllegalStateException(
              "Chunk %d has %d bytes, but the footer has %d"
                  .formatted(chunk, bytes.length, offsets[chunk + 1] - offsets[chunk]));
        }
        writeOverlap(bytes, offsets[chunk], start, end, output);
      }
    }
    writeOverlap(footer, offsets[offsets.length - 1], start, end, output);
  }

  /** Returns the index of the last offset that is at most {@code offset}, or -1. */
  private int findChunk(long offset) {
    int index = Arrays.binarySearch(offsets, offset);
    return index >= 0 ? index : -index - 2;
  }

  private static void writeOverlap(
      byte[] bytes, long offset, long start, long end, OutputStream output) throws IOException {
    int from = Math.clamp(start - offset, 0, bytes.length);
    int to = Math.clamp(end - offset, 0, bytes.length);
    if (from < to) {
      output.write(bytes, from, to - from);
    }
  }

  /** Collects the row groups of a file in order. Not thread-safe. */
  public static final class Builder {
    private final List<SchemaElement> fields;
    private final List<RowGroup> rowGroups = new ArrayList<>();
    private final LongArrayList offsets = LongArrayList.of(MAGIC.length);

    public Builder(List<TableColumn> columns) {
      fields = columns.stream().map(Builder::createField).toList();
    }

    public void addRowGroup(int rowCount, List<ColumnChunk.Description> chunks) {
      if (offsets.size() + chunks.size() > MAX_CHUNK_COUNT) {
        throw new FencelineException(
            ErrorCode.LIMIT_EXCEEDED,
            "The Parquet file would have over %d column chunks. Divide it into several URLs with from and to"
                .formatted(MAX_CHUNK_COUNT));
      }
      long start = offsets.topLong();
      var columns = new ArrayList<org.apache.parquet.format.ColumnChunk>();
      for (ColumnChunk.Description chunk : chunks) {
        columns.add(
            new org.apache.parquet.format.ColumnChunk(0)
                .setMeta_data(describeChunk(fields.get(columns.size()), rowCount, chunk)));
        offsets.add(offsets.topLong() + chunk.byteCount());
      }
      rowGroups.add(new RowGroup(columns, offsets.topLong() - start, rowCount));
    }

    public ParquetLayout build() throws IOException {
      var schema = new ArrayList<>(fields);
      schema.addFirst(new SchemaElement("table").setNum_children(fields.size()));
      long rowCount = rowGroups.stream().mapToLong(RowGroup::getNum_rows).sum();
      var footer = new ByteArrayOutputStream();
      Util.writeFileMetaData(
          new FileMetaData(1, schema, rowCount, rowGroups)
              .setCreated_by("fenceline version 1.0.0")
              .setColumn_orders(
                  Collections.nCopies(
                      fields.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
          footer);
      footer.write(Pages.allocateBuffer(Integer.BYTES).putInt(footer.size()).array());
      footer.write(MAGIC);
      return new ParquetLayout(
          fields.size(), rowCount, offsets.toLongArray(), footer.toByteArray());
    }

    private ColumnMetaData describeChunk(
        SchemaElement field, int rowCount, ColumnChunk.Description chunk) {
      boolean hasDictionary = chunk.dictionaryByteCount() > 0;
      var metadata =
          new ColumnMetaData(
                  field.getType(),
                  hasDictionary
                      ? List.of(Encoding.PLAIN, Encoding.RLE, Encoding.RLE_DICTIONARY)
                      : List.of(Encoding.PLAIN, Encoding.RLE),
                  List.of(field.getName()),
                  chunk.isPadded() ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED,
                  rowCount,
                  chunk.byteCount(),
                  chunk.byteCount(),
                  offsets.topLong() + chunk.dictionaryByteCount())
              .setStatistics(chunk.statistics());
      return hasDictionary ? metadata.setDictionary_page_offset(offsets.topLong()) : metadata;
    }

    private static SchemaElement createField(TableColumn column) {
      SchemaElement field =
          new SchemaElement(column.name()).setRepetition_type(FieldRepetitionType.OPTIONAL);
      return switch (column.kind()) {
        case TIMESTAMP ->
            field
                .setType(Type.INT64)
                .setLogicalType(
                    LogicalType.TIMESTAMP(
                        new TimestampType(true, TimeUnit.NANOS(new NanoSeconds()))));
        case FLOAT64 -> field.setType(Type.DOUBLE);
        case INT64 -> field.setType(Type.INT64);
        case BOOLEAN -> field.setType(Type.BOOLEAN);
        case STRING ->
            field
                .setType(Type.BYTE_ARRAY)
                .setConverted_type(ConvertedType.UTF8)
                .setLogicalType(LogicalType.STRING(new StringType()));
      };
    }
  }
}
