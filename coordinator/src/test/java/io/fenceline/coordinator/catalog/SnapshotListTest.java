package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotListTest {
  @Test
  void boundsAPageByItsColumnsAndOmitsTheExcess() {
    var catalog = new CatalogFixture();
    var schema =
        new Schema(
            IntStream.range(0, 4_000)
                .mapToObj(index -> new Schema.Column("item_" + index, ColumnType.INT64))
                .toList());
    catalog.call(new CatalogCommand.OpenProducer("wide", schema, "feed", "session", false));
    IntStream.range(0, 20).forEach(_ -> catalog.sealSnapshot());

    List<Snapshot> page =
        catalog.call(new CatalogQuery.ListSnapshots(1_000, Long.MAX_VALUE, 5_000));

    assertThat(page.size()).isBetween(2, 10);
    assertThat(page.getFirst().countColumns()).isEqualTo(4_000);
    assertThat(page.get(1).countColumns()).isZero();
    assertThat(catalog.call(new CatalogQuery.GetSnapshot(null)).datasets().getFirst().schema())
        .isEqualTo(schema);
  }
}
