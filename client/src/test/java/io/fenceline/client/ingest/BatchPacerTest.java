package io.fenceline.client.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchPacerTest {
  private static final long MILLISECOND = Times.MILLISECOND;
  private final BatchPacer pacer = new BatchPacer();

  @ParameterizedTest
  @ValueSource(longs = {0, 3_600_037, -251})
  void commitsJustBeforeEachMultipleWhateverTheClockOffset(long offsetMillis) {
    long commitOffset = (offsetMillis + 10) * MILLISECOND;
    for (int index = 0; index < 20; index++) {
      long stallNanos = index == 18 ? 1_234 * MILLISECOND : 0;
      pacer.recordBatch(index * Times.SECOND, index * Times.SECOND + commitOffset + stallNanos);
    }
    long time = 20_055 * MILLISECOND;

    long delayNanos = pacer.computeDelay(time, 100 * MILLISECOND);

    assertThat(delayNanos).isBetween(0L, 100 * MILLISECOND);
    assertThat((time + delayNanos + commitOffset) % (100 * MILLISECOND))
        .isEqualTo(98 * MILLISECOND);
  }

  @Test
  void delaysNothingWithoutAnInterval() {
    pacer.recordBatch(0, MILLISECOND);
    assertThat(pacer.computeDelay(1, 0)).isZero();
  }
}
