package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.VarCharVector;

/** Writes the Arrow IPC streaming format, uncompressed. */
final class ArrowTableWriter implements TableWriter {
  private final ArrowStream stream;
  private final ArrowBatch vectors;
  private final DictionaryCache<byte[]> dictionaries = new DictionaryCache<>();

  ArrowTableWriter(List<TableColumn> columns, OutputStream output) throws IOException {
    stream = new ArrowStream(columns, Channels.newChannel(output));
    vectors = stream.createBatch();
  }

  @Override
  public void writeBatch(TableBatch batch) throws IOException {
    int rowCount = batch.rowCount();
    for (int index = 0; index < batch.columns().size(); index++) {
      ValueColumn cells = batch.columns().get(index);
      switch (cells.type()) {
        case FLOAT64, INT64 -> copyWords(cells, rowCount, vectors.reserveValues(index, rowCount));
        case BOOLEAN ->
            copyBooleans(cells, rowCount, (BitVector) vectors.reserveValues(index, rowCount));
        case STRING -> copyStrings(cells, rowCount, index);
      }
    }
    stream.writeBatch(vectors, rowCount);
  }

  @Override
  public void finishTable() throws IOException {
    stream.writeEnd();
  }

  @Override
  public void close() {
    stream.close();
  }

  private static void copyWords(ValueColumn cells, int rowCount, BaseFixedWidthVector vector) {
    ArrowBatch.viewBuffer(vector.getDataBuffer()).asLongBuffer().put(cells.values(), 0, rowCount);
    vector.getValidityBuffer().setBytes(0, encodeValidity(cells, rowCount));
  }

  private static byte[] encodeValidity(ValueColumn cells, int rowCount) {
    byte[] validity = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
    Arrays.fill(validity, (byte) -1);
    boolean[] nulls = cells.nulls();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      validity[row / Byte.SIZE] ^= (byte) ((nulls[row] ? 1 : 0) << (row % Byte.SIZE));
    }
    return validity;
  }

  private static void copyBooleans(ValueColumn cells, int rowCount, BitVector vector) {
    byte[] bits = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
    for (int row = 0; row < rowCount; row++) {
      bits[row / Byte.SIZE] |= (byte) ((cells.values()[row] == 0 ? 0 : 1) << (row % Byte.SIZE));
    }
    vector.getDataBuffer().setBytes(0, bits);
    vector.getValidityBuffer().setBytes(0, encodeValidity(cells, rowCount));
  }

  private void copyStrings(ValueColumn cells, int rowCount, int columnIndex) {
    int[] offsets = new int[rowCount + 1];
    var bytes = new FastByteArrayOutputStream(Long.BYTES * rowCount);
    List<byte[]> strings =
        dictionaries.encodeDictionary(
            columnIndex, cells.dictionary(), text -> text.getBytes(UTF_8));
    for (int row = 0; row < rowCount; row++) {
      if (!cells.isNull(row)) {
        byte[] string = strings.get((int) cells.values()[row]);
        bytes.write(string, 0, string.length);
      }
      offsets[row + 1] = bytes.length;
    }
    VarCharVector vector = vectors.reserveStrings(columnIndex, rowCount, bytes.length);
    ArrowBatch.viewBuffer(vector.getOffsetBuffer()).asIntBuffer().put(offsets);
    vector.getDataBuffer().setBytes(0, bytes.array, 0, bytes.length);
    vector.getValidityBuffer().setBytes(0, encodeValidity(cells, rowCount));
  }
}
