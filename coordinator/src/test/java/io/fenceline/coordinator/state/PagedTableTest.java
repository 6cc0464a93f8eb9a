package io.fenceline.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PagedTableTest {
  private static final long SEED = 5;
  private static final Key TABLE = Key.of(4);

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final KeyValueStore store = new InMemoryKeyValueStore();
  private final KeyValueStore expected = new InMemoryKeyValueStore();

  @Test
  void agreesWithUnpagedStoreAcrossRestarts() {
    for (int round = 0; round < 200; round++) {
      PagedTable table = openTable();
      double deleteProbability = round % 20 < 10 ? 0.1 : 0.99;
      for (int step = 0; step < 100; step++) {
        if (random.nextDouble() < deleteProbability) {
          byte[] key = createKey().getBytes();
          table.delete(key);
          expected.delete(key);
        } else {
          putValue(table, createKey());
        }
        compareRandomReads(table);
      }
      table.flushPages();
    }
  }

  @Test
  void movesUnpagedEntriesIntoPagesAndLeavesOtherTables() {
    for (int number = 0; number < 3_200; number++) {
      putValue(store, TABLE.add(1).add(number));
    }
    putValue(store, Key.of(3).add(1).add(1));

    openTable().flushPages();

    assertThat(listTable(openTable(), TABLE)).isEqualTo(listTable(expected, TABLE));
    assertThat(listTable(store, TABLE)).isEmpty();
    assertThat(listTable(store, Key.of(3))).hasSize(1);
    assertThat(listTable(store, Key.of(5))).hasSize(3_200 / Page.SLOT_COUNT);
  }

  @Test
  void storesChangedPagesAtTheirLimit() {
    PagedTable table = openTable();

    for (int prefix = 0; prefix <= PagedTable.MAX_CHANGED_PAGE_COUNT; prefix++) {
      putValue(table, TABLE.add(prefix).add(0));
    }

    assertThat(listTable(store, Key.of(5))).hasSize(PagedTable.MAX_CHANGED_PAGE_COUNT);
    assertThat(listTable(table, TABLE)).isEqualTo(listTable(expected, TABLE));
  }

  @Test
  void writesSpecifiedBytes() {
    PagedTable table = openTable();
    table.put(TABLE.add(7).add(0x23).getBytes(), new byte[] {0x0b, 0x0c});
    table.put(TABLE.add(7).add(0x21).getBytes(), new byte[] {0x0a});

    table.flushPages();

    assertThat(listTable(store, Key.of(5)))
        .containsExactly(
            "0504" + "8000000000000007" + "8000000000000020=" + "01000000010a" + "03000000020b0c");
  }

  private PagedTable openTable() {
    return new PagedTable(store, TABLE, 2 * Long.BYTES);
  }

  private void putValue(KeyValueStore actual, Key key) {
    byte[] value = new byte[random.nextInt(12)];
    random.nextBytes(value);
    actual.put(key.getBytes(), value);
    expected.put(key.getBytes(), value);
  }

  private void compareRandomReads(PagedTable table) {
    byte[] key = createKey().getBytes();
    assertThat(table.get(key)).as("seed %d", SEED).isEqualTo(expected.get(key));
    Key fromKey = createBound();
    Key toKey = createBound();
    int maxCount = random.nextInt(1, 60);
    assertThat(listEntries(table, fromKey, toKey, maxCount))
        .as("seed %d", SEED)
        .isEqualTo(listEntries(expected, fromKey, toKey, maxCount));
  }

  private Key createKey() {
    return TABLE.add(random.nextInt(3)).add(random.nextInt(-40, 40));
  }

  private Key createBound() {
    Key key =
        switch (random.nextInt(6)) {
          case 0 -> TABLE;
          case 1 -> TABLE.add(random.nextInt(3));
          default -> createKey();
        };
    return random.nextBoolean() ? key : key.getPrefixEnd();
  }

  private static List<String> listTable(KeyValueStore source, Key table) {
    return listEntries(source, table, table.getPrefixEnd(), Integer.MAX_VALUE);
  }

  private static List<String> listEntries(
      KeyValueStore source, Key fromKey, Key toKey, int maxCount) {
    List<String> entries = new ArrayList<>();
    source.scan(
        fromKey.getBytes(),
        toKey.getBytes(),
        entry -> {
          entries.add(
              HexFormat.of().formatHex(entry.key())
                  + "="
                  + HexFormat.of().formatHex(entry.value()));
          return entries.size() < maxCount;
        });
    return entries;
  }
}
