package io.fenceline.ingest.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import org.junit.jupiter.api.Test;

class DeferralTest {
  private final Deferral deferral = new Deferral(100, 1_000);

  private long[] deferTimes(long... knownTimes) {
    var builder = new RecordBatchBuilder(Schema.of(), knownTimes.length);
    for (long knownTime : knownTimes) {
      builder.addRow("A", 0, 0, knownTime, false);
    }
    RecordBatch rows = builder.build();
    deferral.deferRows(rows);
    return rows.knownTimes();
  }

  @Test
  void keepsTheOrderOfRevisionsWhateverTheirOrderInTheFile() {
    assertThat(deferTimes(300, 1_001, 200, 300, 5_000))
        .containsExactly(1_001, 1_002, 1_000, 1_001, 5_000);
  }

  @Test
  void leavesSealedHistoryAndTimelyRowsAsTheyAre() {
    assertThat(deferTimes(100, 1_000, 2_000)).containsExactly(100, 1_000, 2_000);
    assertThat(deferral.covers(100)).isFalse();
  }
}
