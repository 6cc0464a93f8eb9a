package io.fenceline.gateway.table;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;

/**
 * The vectors of an {@link ArrowStream}'s batch. They are reused, so each batch overwrites all the
 * buffers of every vector. Not thread-safe.
 */
record ArrowBatch(VectorSchemaRoot vectors) {
  static ByteBuffer viewBuffer(ArrowBuf buffer) {
    return buffer.nioBuffer(0, Math.toIntExact(buffer.capacity())).order(ByteOrder.LITTLE_ENDIAN);
  }

  BaseFixedWidthVector reserveValues(int columnIndex, int rowCount) {
    var vector = (BaseFixedWidthVector) vectors.getVector(columnIndex);
    if (vector.getValueCapacity() < rowCount) {
      vector.allocateNew(rowCount);
    }
    return vector;
  }

  VarCharVector reserveStrings(int columnIndex, int rowCount, int byteCount) {
    var vector = (VarCharVector) vectors.getVector(columnIndex);
    if (vector.getValueCapacity() <= rowCount || vector.getByteCapacity() < byteCount) {
      vector.allocateNew(byteCount, rowCount + 1);
    }
    vector.setLastSet(rowCount - 1);
    return vector;
  }
}
