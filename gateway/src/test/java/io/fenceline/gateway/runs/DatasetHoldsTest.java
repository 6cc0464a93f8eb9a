package io.fenceline.gateway.runs;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.DatasetStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;

class DatasetHoldsTest {
  @Test
  void holdsADatasetThatWasReleasedDuringTheCompilation() {
    List<DatasetInfo> sources =
        List.of(
            createDataset("feed", true),
            createDataset("held", true),
            createDataset("released", true));
    List<DatasetSeal> seals =
        List.of(
            createSeal("feed", true, false),
            createSeal("held", true, true),
            createSeal("released", false, false));

    assertThat(DatasetHolds.selectImportedDatasets(sources, seals))
        .containsExactly("held", "released");
  }

  private static DatasetSeal createSeal(String name, boolean isLive, boolean isHeld) {
    return new DatasetSeal(createDataset(name, isLive), false, null, null, isHeld, 0);
  }

  private static DatasetInfo createDataset(String name, boolean isLive) {
    return new DatasetInfo(
        name,
        ContentHash.of(name),
        1,
        Schema.of(),
        0,
        isLive,
        ContentHash.ZERO,
        DatasetStatistics.EMPTY,
        null);
  }
}
