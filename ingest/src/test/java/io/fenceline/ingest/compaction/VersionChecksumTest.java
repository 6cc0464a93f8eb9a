package io.fenceline.ingest.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.EncodedSegment;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.market.MarketDataset;
import io.fenceline.market.MarketGenerator;
import io.fenceline.market.MarketOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersionChecksumTest {
  private final RecordBatch batch =
      new MarketGenerator(new MarketOptions(1, 20, 100, 0, 0, Times.MINUTE))
          .generateThrough(Times.MINUTE)
          .get(MarketDataset.TRADES);

  @Test
  void ignoresRowOrderAndEncoding() {
    EncodedSegment segment = SegmentWriter.write(batch);

    assertThat(computeChecksum(Segment.open(segment.bytes(), segment.statistics()).readBatch()))
        .isEqualTo(computeChecksum(batch));
  }

  @Test
  void changesWithEveryField() {
    List<Runnable> changes =
        List.of(
            () -> batch.keyCodes()[0]++,
            () -> batch.eventTimes()[1]++,
            () -> batch.recordIds()[2]++,
            () -> batch.knownTimes()[3]++,
            () -> batch.ordinals()[4]++,
            () -> batch.deleted()[5] = true,
            () -> batch.columns().get(0).values()[6]++,
            () -> batch.columns().get(1).nulls()[7] = true);
    for (Runnable change : changes) {
      long checksum = computeChecksum(batch);
      change.run();
      assertThat(computeChecksum(batch)).isNotEqualTo(checksum);
    }
  }

  private static long computeChecksum(RecordBatch batch) {
    var checksum = new VersionChecksum(batch.schema());
    checksum.addBatch(batch);
    return checksum.getValue();
  }
}
