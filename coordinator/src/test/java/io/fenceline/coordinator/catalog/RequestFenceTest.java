package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.DATASET;
import static io.fenceline.coordinator.catalog.CatalogFixture.assertRejected;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.cluster.RequestToken;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Commands that a gateway sends late, after it has found its client connected. */
class RequestFenceTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void refusesAnImportAfterALaterRevertEvenWithANewCheckTime() {
    catalog.importFile("a", 100);
    var commit = CatalogFixture.createImport(catalog.acquireLease(), "a", 100, false);
    applyCommand(
        new CatalogCommand.RevertDataset(
            catalog.acquireLease(), DATASET, null, 0, List.of(), "key"),
        20,
        20);

    assertRejected(ErrorCode.CANCELLED, () -> applyCommand(commit, 10, 30));
    assertThat(catalog.getDataset().statistics().rowCount()).isZero();
  }

  @Test
  void flowVersionNeedsAConnectionCheckAfterALaterVersion() {
    applyCommand(createVersion(1), 20, 20);

    assertRejected(ErrorCode.OUT_OF_ORDER, () -> applyCommand(createVersion(2), 10, 10));
    applyCommand(createVersion(2), 10, 30);
  }

  private static CatalogCommand createVersion(long version) {
    return new CatalogCommand.PutEntry(
        "flow-versions", "alice/signal/" + version, new byte[0], RegistryEntry.ABSENT, version);
  }

  @Test
  void refusesASealAfterALaterImport() {
    applyCommand(CatalogFixture.createImport(catalog.acquireLease(), "a", 100, false), 20, 20);

    assertRejected(
        ErrorCode.CANCELLED,
        () -> applyCommand(new CatalogCommand.SealSnapshot(List.of(DATASET), null), 10, 10));
    assertThat(catalog.getDataset().frontier()).isEqualTo(DatasetInfo.NO_FRONTIER);
  }

  @Test
  void refusesARequestThatArrivedEarlierButReachedTheCatalogLater() {
    var seal = new CatalogCommand.SealSnapshot(List.of(DATASET), null);
    applyCommand(CatalogFixture.createImport(catalog.acquireLease(), "a", 100, false), 15, 15);

    assertRejected(ErrorCode.CANCELLED, () -> applyCommand(seal, 16, 16, 10));
    assertThat(catalog.getDataset().frontier()).isEqualTo(DatasetInfo.NO_FRONTIER);
  }

  @Test
  void acceptsRequestsThatWaitedTogetherForAnElection() {
    applyCommand(CatalogFixture.createImport(catalog.acquireLease(), "a", 100, false), 20, 20, 11);

    applyCommand(new CatalogCommand.SealSnapshot(List.of(DATASET), null), 20, 20, 10);
    assertThat(catalog.getDataset().frontier()).isNotEqualTo(DatasetInfo.NO_FRONTIER);
  }

  @Test
  void refusesAProducersRenewalAfterARevert() {
    catalog.call(
        new CatalogCommand.OpenProducer(DATASET, CatalogFixture.SCHEMA, "feed", "session", false));
    var renewal =
        new CatalogCommand.OpenProducer(DATASET, CatalogFixture.SCHEMA, "feed", "session", true);
    catalog.call(renewal);
    catalog.call(
        new CatalogCommand.RevertDataset(
            catalog.acquireLease(), DATASET, null, 0, List.of(), "key"));

    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.call(renewal));
    assertThat(catalog.getDataset().isLive()).isFalse();
    catalog.call(new CatalogCommand.OpenDataset(DATASET));
    assertRejected(ErrorCode.STALE_FENCE_TOKEN, () -> catalog.call(renewal));
  }

  @Test
  void acceptsAnOvertakenImportOnlyWithANewCheckTime() {
    var commit = CatalogFixture.createImport(catalog.acquireLease(), "a", 100, false);
    applyCommand(CatalogFixture.createImport(catalog.acquireLease(), "b", 100, false), 20, 20);

    assertRejected(ErrorCode.OUT_OF_ORDER, () -> applyCommand(commit, 10, 10));
    applyCommand(commit, 10, 20);
    assertThat(catalog.getDataset().statistics().rowCount()).isEqualTo(20);
  }

  @Test
  void fencesProducersGrantsAndRegistryEntries() {
    List<CatalogCommand> commands =
        List.of(
            new CatalogCommand.OpenProducer(
                DATASET, CatalogFixture.SCHEMA, "feed", "session", false),
            new CatalogCommand.ChangeAccess(
                DATASET,
                new Author("admin", true, false),
                null,
                null,
                List.of("bob"),
                List.of(),
                List.of()),
            new CatalogCommand.PutEntry("users", "ann", new byte[1], RegistryEntry.ANY_VERSION, 1),
            new CatalogCommand.DeleteEntry("users", "bob"));
    for (CatalogCommand command : commands) {
      applyCommand(command, 20, 20);

      assertRejected(ErrorCode.CANCELLED, () -> applyCommand(command, 10, 30));
      assertRejected(ErrorCode.OUT_OF_ORDER, () -> applyCommand(command, 19, 19));
      applyCommand(command, 19, 20);
      assertRejected(ErrorCode.OUT_OF_ORDER, () -> applyCommand(command, 19, 19));
    }
  }

  private void applyCommand(CatalogCommand command, long startSecond, long checkSecond) {
    applyCommand(command, startSecond, checkSecond, startSecond);
  }

  private void applyCommand(
      CatalogCommand command, long startSecond, long checkSecond, long arrivalSecond) {
    var token =
        new RequestToken(
            startSecond * Times.SECOND, checkSecond * Times.SECOND, arrivalSecond * Times.SECOND);
    Futures.await(catalog.group.propose(new CatalogEntry.FencedCommand(command, token)));
    catalog.group.restartReplica();
  }
}
