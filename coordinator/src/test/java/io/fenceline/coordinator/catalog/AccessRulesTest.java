package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccessRulesTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void letsOnlyThePreviousOwnerRepeatATransfer() {
    catalog.importFile("a", 100);
    changeAccess("admin", "alice", List.of());
    DatasetAccess expected = changeAccess("alice", "carol", List.of());

    assertThat(changeAccess("alice", "carol", List.of())).isEqualTo(expected);
    assertRejected(ErrorCode.PERMISSION_DENIED, () -> changeAccess("bob", "carol", List.of()));
    changeAccess("carol", null, List.of("dave"));
    assertRejected(ErrorCode.PERMISSION_DENIED, () -> changeAccess("alice", "carol", List.of()));
  }

  @Test
  void refusesToResumeAProducerThatWasNeverOpened() {
    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.openProducer("session", true));
    assertThat(catalog.call(new CatalogQuery.ListDatasets())).isEmpty();
  }

  private DatasetAccess changeAccess(String user, String owner, List<String> readers) {
    return catalog.call(
        new CatalogCommand.ChangeAccess(
            CatalogFixture.DATASET,
            new Author(user, false, false),
            owner,
            null,
            List.of(),
            readers,
            List.of()));
  }
}
