package io.fenceline.coordinator.catalog;

import static io.fenceline.coordinator.catalog.CatalogFixture.DATASET;
import static io.fenceline.coordinator.catalog.CatalogFixture.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.CloseProducer;
import io.fenceline.protocol.catalog.CatalogCommand.OpenProducer;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that the records which an operation reads do not grow with the catalog's state. */
class CatalogScalingTest {
  private static final int RECORD_COUNT = 200;
  private static final int MAX_READ_COUNT = 30;

  private final CountingStore store = new CountingStore();
  private CatalogMachine machine = createMachine();
  private LogPolicy policy = LogPolicy.CURRENT;
  private long now = 1_000;

  @Test
  void newLeaseAndManifestReadNoOtherProducers() {
    IntStream.range(0, RECORD_COUNT).forEach(index -> openProducer(DATASET, "feed" + index));
    now += Times.MINUTE;

    assertThat(countReads(() -> openProducer(DATASET, "feed0"))).isLessThan(MAX_READ_COUNT);
    assertThat(countReads(this::listSilentProducerIds)).isLessThan(MAX_READ_COUNT);
    assertThat(listSilentProducerIds()).hasSize(16).startsWith("feed199", "feed198");
  }

  @Test
  void onlyOpenProducersWithoutRecentActivityAreSilent() {
    long timeoutNanos = policy.catalog().producerTimeoutNanos();
    openProducer(DATASET, "abandoned");
    now += timeoutNanos / 2;
    openProducer(DATASET, "silent");
    openProducer(DATASET, "resumed");
    openProducer("other", "elsewhere");
    long fenceToken = openProducer(DATASET, "closed").lease().fenceToken();
    applyCommand(new CloseProducer(DATASET, "closed", fenceToken));
    now += timeoutNanos / 2;
    openProducer(DATASET, "resumed");

    assertThat(listSilentProducerIds()).containsExactly("silent");
    var prefix = CatalogKeys.OPEN_PRODUCERS.add(DATASET);
    assertThat(new RecordStore(store).countRange(prefix, prefix.getPrefixEnd(), 10)).isEqualTo(2);
    restartMachine();
    assertThat(listSilentProducerIds()).containsExactly("silent");
  }

  @Test
  void startReadsNoSnapshots() {
    sealRepeatedly();

    assertFastRestartKeepsSeals();
  }

  @Test
  void firstEntryOfTheNewLevelIndexesEarlierSeals() {
    policy =
        new LogPolicy(
            FeatureLevel.RELEASE_0_6,
            policy.leaseNanos(),
            policy.recovery(),
            policy.rollUps(),
            policy.gate(),
            policy.catalog());
    sealRepeatedly();
    Object expected = listSeals();
    // Release 0.6.0 would not update a stored index, so none may exist yet.
    assertThat(countReads(this::restartMachine)).isGreaterThan(RECORD_COUNT);
    assertThat(listSeals()).isEqualTo(expected);

    policy = LogPolicy.CURRENT;
    machine.applyCommand(new CatalogEntry.ClockTick(), new LogTime(++now, now, policy));

    assertFastRestartKeepsSeals();
  }

  private void sealRepeatedly() {
    List.of(DATASET, "rarely_sealed").forEach(name -> openProducer(name, "feed"));
    applyCommand(new SealSnapshot(List.of(), null));
    openProducer("never_sealed", "feed");
    IntStream.range(0, RECORD_COUNT)
        .forEach(_ -> applyCommand(new SealSnapshot(List.of(DATASET), null)));
  }

  private void assertFastRestartKeepsSeals() {
    Object expected = listSeals();
    assertThat(countReads(this::restartMachine)).isLessThan(MAX_READ_COUNT);
    assertThat(listSeals()).isEqualTo(expected);
  }

  private List<Object> listSeals() {
    return List.of(
        machine.executeQuery(new CatalogQuery.ListSeals(null)),
        machine.executeQuery(new CatalogQuery.GetSealedDataset(null, DATASET)),
        machine.executeQuery(new CatalogQuery.GetSealedDataset(null, "rarely_sealed")));
  }

  private List<String> listSilentProducerIds() {
    return machine
        .createEmptyManifest(machine.getDatasetTable().getDataset(DATASET))
        .silentProducerIds();
  }

  private ProducerInfo openProducer(String datasetName, String producerId) {
    return (ProducerInfo)
        applyCommand(new OpenProducer(datasetName, SCHEMA, producerId, "session", false));
  }

  private Object applyCommand(CatalogCommand command) {
    return machine.applyCommand(new CatalogEntry.Command(command), new LogTime(++now, now, policy));
  }

  private void restartMachine() {
    machine.flushState();
    machine = createMachine();
  }

  private CatalogMachine createMachine() {
    return new CatalogMachine(store, new ReceiptPolicy(CatalogFixture.SECRET, 1));
  }

  private int countReads(Runnable action) {
    store.readCount = 0;
    action.run();
    return store.readCount;
  }

  private static final class CountingStore implements KeyValueStore {
    private final KeyValueStore delegate = new InMemoryKeyValueStore();
    int readCount;

    @Override
    public byte[] get(byte[] key) {
      readCount++;
      return delegate.get(key);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      delegate.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      delegate.delete(key);
    }

    @Override
    public void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
      delegate.scan(
          fromKey,
          toKey,
          entry -> {
            readCount++;
            return visitor.test(entry);
          });
    }
  }
}
