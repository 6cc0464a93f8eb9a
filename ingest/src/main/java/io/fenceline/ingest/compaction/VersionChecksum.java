package io.fenceline.ingest.compaction;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * A 64-bit checksum of a multiset of versions: the sum of a hash of each row's fields, ordinal
 * included. It is independent of row order, batching and dictionaries. Thread-safe.
 */
final class VersionChecksum {
  private final Schema schema;
  private final LongAdder sum = new LongAdder();

  /** Values are hashed as the types of {@code schema}, which covers every added column. */
  VersionChecksum(Schema schema) {
    this.schema = schema;
  }

  void addBatch(RecordBatch batch) {
    long[] keyHashes = hashStrings(batch.keys());
    long[] hashes = new long[batch.rowCount()];
    for (int row = 0; row < hashes.length; row++) {
      long hash = mixHash(keyHashes[batch.keyCodes()[row]], batch.ordinals()[row]);
      hash = mixHash(mixHash(hash, batch.eventTimes()[row]), batch.recordIds()[row]);
      hashes[row] = mixHash(mixHash(hash, batch.knownTimes()[row]), batch.deleted()[row] ? 1 : 0);
    }
    for (int index = 0; index < schema.columns().size(); index++) {
      int batchIndex = batch.schema().indexOf(schema.columns().get(index).name());
      if (batchIndex >= 0) {
        mixColumn(hashes, index, batch.columns().get(batchIndex));
      }
    }
    sum.add(Arrays.stream(hashes).sum());
  }

  long getValue() {
    return sum.sum();
  }

  private void mixColumn(long[] hashes, int columnIndex, ValueColumn column) {
    long[] stringHashes = hashStrings(column.dictionary());
    boolean isWidened = column.type() != schema.columns().get(columnIndex).type();
    for (int row = 0; row < hashes.length; row++) {
      if (!column.isNull(row)) {
        long value = column.values()[row];
        if (column.type() == ColumnType.STRING) {
          value = stringHashes[(int) value];
        } else if (isWidened) {
          value = Double.doubleToRawLongBits((double) value);
        }
        hashes[row] = mixHash(mixHash(hashes[row], columnIndex), value);
      }
    }
  }

  private static long[] hashStrings(String[] strings) {
    long[] hashes = new long[strings.length];
    for (int index = 0; index < strings.length; index++) {
      for (int position = 0; position < strings[index].length(); position++) {
        hashes[index] = mixHash(hashes[index], strings[index].charAt(position));
      }
    }
    return hashes;
  }

  private static long mixHash(long hash, long value) {
    return HashCommon.murmurHash3((hash + 1) ^ value);
  }
}
