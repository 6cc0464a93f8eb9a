package io.fenceline.ingest.table;

import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.vector.BaseFixedWidthVector;
import org.apache.arrow.vector.BaseLargeVariableWidthVector;
import org.apache.arrow.vector.BaseVariableWidthVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorLoader;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.compression.CompressionCodec;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.util.ValueVectorUtility;
import org.apache.arrow.vector.util.VectorBatchAppender;

/**
 * Extends dictionaries. The library copies a delta by its stated offsets without a bounds check, so
 * a corrupt one would crash the JVM or expose other memory. Thread-safe.
 */
final class ArrowDeltas {
  private ArrowDeltas() {}

  /** Closes {@code batch}. */
  static void appendDelta(
      ArrowDictionaryBatch batch, FieldVector dictionary, CompressionCodec.Factory codecs) {
    try (batch;
        FieldVector delta = dictionary.getField().createVector(dictionary.getAllocator())) {
      new VectorLoader(new VectorSchemaRoot(List.of(delta)), codecs).load(batch.getDictionary());
      checkBuffers(dictionary);
      checkBuffers(delta);
      VectorBatchAppender.batchAppend(dictionary, delta);
    }
  }

  private static void checkBuffers(FieldVector vector) {
    ValueVectorUtility.validate(vector);
    switch (vector) {
      case BaseFixedWidthVector _ -> {}
      case BaseVariableWidthVector _ -> checkOffsets(vector, Integer.BYTES);
      case BaseLargeVariableWidthVector _ -> checkOffsets(vector, Long.BYTES);
      default ->
          throw new IllegalArgumentException(
              "a dictionary of the type %s cannot have deltas".formatted(vector.getMinorType()));
    }
  }

  /** Reading a value checks the offsets between the first and the last. */
  private static void checkOffsets(FieldVector vector, int offsetWidth) {
    ArrowBuf offsets = vector.getOffsetBuffer();
    if (offsets.capacity() == 0) {
      return;
    }
    long endOffset = readOffset(offsets, vector.getValueCount(), offsetWidth);
    if (readOffset(offsets, 0, offsetWidth) != 0
        || endOffset < 0
        || endOffset > vector.getDataBuffer().capacity()) {
      throw new IllegalArgumentException("a dictionary's offsets lie outside its data");
    }
  }

  private static long readOffset(ArrowBuf offsets, long index, int offsetWidth) {
    return offsetWidth == Long.BYTES
        ? offsets.getLong(index * offsetWidth)
        : offsets.getInt(index * offsetWidth);
  }
}
