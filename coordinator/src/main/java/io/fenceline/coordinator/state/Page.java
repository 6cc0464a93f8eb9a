package io.fenceline.coordinator.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one page of a {@link PagedTable}, in their stored form: for each occupied slot in
 * ascending order, its index, the value's length and the value. Not thread-safe.
 */
final class Page {
  static final int SLOT_COUNT = 16;
  private static final int HEADER_BYTE_COUNT = 1 + Integer.BYTES;

  private byte[] bytes;
  private int byteCount;

  /** No slot above this one is occupied, so an append needs no search. */
  private int maxSlotIndex;

  /** Copies {@code storedBytes}, which are null for a page that has no value. */
  Page(byte @Nullable [] storedBytes) {
    bytes = storedBytes == null ? new byte[0] : storedBytes.clone();
    byteCount = bytes.length;
    maxSlotIndex = storedBytes == null ? -1 : SLOT_COUNT - 1;
  }

  boolean isEmpty() {
    return byteCount == 0;
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, byteCount);
  }

  byte @Nullable [] findValue(int slotIndex) {
    int start = findOffset(slotIndex);
    int end = findOffset(slotIndex + 1);
    return start == end ? null : Arrays.copyOfRange(bytes, start + HEADER_BYTE_COUNT, end);
  }

  void putValue(int slotIndex, byte[] value) {
    int offset = resizeSlot(slotIndex, HEADER_BYTE_COUNT + value.length);
    ByteBuffer.wrap(bytes).position(offset).put((byte) slotIndex).putInt(value.length).put(value);
    maxSlotIndex = Math.max(maxSlotIndex, slotIndex);
  }

  void deleteValue(int slotIndex) {
    resizeSlot(slotIndex, 0);
  }

  /** Moves the later slots so that this one has {@code slotByteCount} bytes; returns its offset. */
  private int resizeSlot(int slotIndex, int slotByteCount) {
    int start = findOffset(slotIndex);
    int end = findOffset(slotIndex + 1);
    int suffixByteCount = byteCount - end;
    byteCount = start + slotByteCount + suffixByteCount;
    if (byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * byteCount);
    }
    System.arraycopy(bytes, end, bytes, start + slotByteCount, suffixByteCount);
    return start;
  }

  /** Returns the number of bytes of the slots below {@code slotIndex}. */
  private int findOffset(int slotIndex) {
    int offset = slotIndex > maxSlotIndex ? byteCount : 0;
    while (offset < byteCount && bytes[offset] < slotIndex) {
      offset += HEADER_BYTE_COUNT + ByteBuffer.wrap(bytes).getInt(offset + 1);
    }
    return offset;
  }
}
