package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DatasetListTest {
  private static final Schema SCHEMA =
      new Schema(
          IntStream.range(0, 4_000)
              .mapToObj(index -> new Schema.Column("item_" + index, ColumnType.INT64))
              .toList());
  private static final List<String> NAMES =
      IntStream.range(10, 22).mapToObj(index -> "wide" + index).toList();

  private final CatalogFixture catalog = new CatalogFixture();

  DatasetListTest() {
    NAMES.forEach(name ->
        catalog.call(new CatalogCommand.OpenProducer(name, SCHEMA, "feed", "session", false)));
    catalog.sealSnapshot();
  }

  @Test
  void boundsAPageByItsColumns() {
    List<String> names = new ArrayList<>();
    List<DatasetInfo> page = catalog.call(new CatalogQuery.ListDatasets());
    while (!page.isEmpty()) {
      assertThat(page.size()).isLessThan(6);
      page.forEach(dataset -> names.add(dataset.name()));
      page = catalog.call(new CatalogQuery.ListDatasets(names.getLast()));
    }

    assertThat(names).isEqualTo(NAMES);
  }

  @Test
  void listsTheNamedSealsWithoutSchemas() {
    var seals = catalog.call(new CatalogQuery.ListSeals(List.of("wide11", "absent")));

    assertThat(seals.stream().map(seal -> seal.current().name())).containsExactly("wide11");
    assertThat(seals.getFirst().current().schema().columns().size()).isZero();
    assertThat(seals.getFirst().sealed().schema().columns().size()).isZero();
    assertThat(catalog.call(new CatalogQuery.GetSealedDataset(null, "wide11")).schema())
        .isEqualTo(SCHEMA);
  }

  @Test
  void refusesASealOfTooManyColumns() {
    var fixture = new CatalogFixture();
    var schema =
        new Schema(
            IntStream.range(0, 4_000)
                .mapToObj(index -> new Schema.Column("x".repeat(240) + index, ColumnType.FLOAT64))
                .toList());
    List<String> names = IntStream.range(0, 21).mapToObj("wide%d"::formatted).toList();
    names.forEach(name ->
        fixture.call(new CatalogCommand.OpenProducer(name, schema, "feed", "session", false)));

    CatalogFixture.assertRejected(ErrorCode.LIMIT_EXCEEDED, fixture::sealSnapshot);
    assertThat(fixture.call(new CatalogCommand.SealSnapshot(names.subList(0, 20), null)).datasets())
        .hasSize(20);
  }
}
