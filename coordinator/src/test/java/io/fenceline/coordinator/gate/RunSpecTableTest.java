package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Codec;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.LogPolicy;
import io.fenceline.raft.state.RecordStore;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunSpecTableTest {
  private final GateFixture gate = new GateFixture();
  private final InMemoryKeyValueStore store = new InMemoryKeyValueStore();
  private final RunSpecTable table = new RunSpecTable(new RecordStore(store));

  @ParameterizedTest
  @ValueSource(ints = {4_000, 1_000_000})
  void storesWhatDefinitionsShareOnce(int byteCount) {
    byte[] definition = new byte[byteCount];
    new SplittableRandom(1).nextBytes(definition);
    int runCount = 20;
    for (int index = 0; index < runCount; index++) {
      // The runs differ in a parameter in the middle, and in the length of their first line.
      definition[byteCount / 2] = (byte) index;
      assertRoundTrip(Arrays.copyOfRange(definition, index % 2, byteCount), LogPolicy.CURRENT);
    }

    var storedByteCount = new AtomicLong();
    store.scan(
        new byte[] {0},
        new byte[] {-1},
        entry -> storedByteCount.addAndGet(entry.value().length) > 0);
    assertThat(storedByteCount).hasValueLessThan((long) runCount * byteCount / 3);
  }

  @Test
  void readsEmptyDefinitionsAndThoseOfEarlierReleases() {
    assertRoundTrip(new byte[0], LogPolicy.CURRENT);
    assertRoundTrip(new byte[5_000], LogPolicy.CURRENT);
    assertRoundTrip(new byte[] {1, 2, 3}, LogPolicy.RELEASE_0_3);
  }

  private void assertRoundTrip(byte[] definition, LogPolicy policy) {
    RunSpec empty = gate.createSpec("alice", RunMode.BATCH, new WindowRange(0, 1));
    RunSpec spec = empty.withFlow(empty.flow().withDefinition(definition));
    table.putSpec(spec, policy);
    assertThat(Codec.encode(table.getSpec(spec.runId()))).isEqualTo(Codec.encode(spec));
  }
}
