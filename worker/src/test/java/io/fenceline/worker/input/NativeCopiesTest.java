package io.fenceline.worker.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.worker.memory.CacheKey;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class NativeCopiesTest {
  @Test
  void reusesTheMemoryOfCopiesThatNoReaderHolds() {
    var copies = new NativeCopies(400, Duration.ofMinutes(1));

    for (int index = 0; index < 10; index++) {
      assertThat(copies.addCopy(createKey(index), new byte[100]).getMemory().byteSize())
          .isEqualTo(100);
    }
  }

  @Test
  void refusesCopyWhileReadersHoldAllItsMemory() {
    var copies = new NativeCopies(400, Duration.ZERO);
    MappedCopy held = copies.addCopy(createKey(0), new byte[200]);

    assertThatThrownBy(() -> copies.addCopy(createKey(1), new byte[201]))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.DISK_FULL);
    assertThat(copies.findCopy(createKey(0))).containsSame(held);
  }

  private static CacheKey createKey(int index) {
    return new CacheKey(CacheKey.Kind.SEGMENT, ContentHash.of("segment " + index));
  }
}
