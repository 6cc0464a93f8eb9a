package io.fenceline.ingest.table;

import dev.hardwood.metadata.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * The header of a Parquet page. Its counts come from the file unchecked.
 *
 * @param storedByteCount the size of the body in the file
 * @param checksum the CRC-32 of the stored body, if the writer computed it
 */
record ParquetPageHeader(
    int headerByteCount,
    int storedByteCount,
    int uncompressedByteCount,
    @Nullable Integer checksum,
    Layout layout) {
  /** What the body holds. */
  sealed interface Layout {
    /** Includes nulls. */
    int valueCount();
  }

  record Dictionary(int valueCount) implements Layout {}

  /** Definition levels and values, compressed together. */
  record Version1(int valueCount, Encoding levelEncoding, Encoding valueEncoding)
      implements Layout {}

  /** Uncompressed definition levels at {@code levelOffset}, followed by the values. */
  record Version2(
      int valueCount,
      int levelOffset,
      int levelByteCount,
      Encoding valueEncoding,
      boolean isCompressed)
      implements Layout {}
}
