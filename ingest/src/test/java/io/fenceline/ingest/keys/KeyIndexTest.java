package io.fenceline.ingest.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
  private final List<String> storedKeys = new ArrayList<>(List.of("1.0", "2", "3", "4"));
  private final List<String> scannedKeys = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "SPX_150.50_TRUE, SPX_150.5_true",
    "1e-05, 0.00001",
    "0.0, 0",
    "ES|2024-03-15 09:30:00.500+00:00, ES|2024-03-15T09:30:00.5Z",
    "2024-03-15T00:00:00.000000, 2024-03-15",
    "0700, 0700",
    "26875E101, 26875E101",
    "7200.T, 7200.T",
    "1.10.0, 1.10.0"
  })
  void normalizesOnlyNumbersBooleansAndTimes(String key, String expected) {
    assertThat(KeySpellings.normalizeKey(key)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void findsKeysBeyondItsCapacity(int maxHashCount) {
    KeyIndex index = createIndex(maxHashCount);

    assertThat(index.listNewKeys(Set.of("1", "2"), 4)).containsExactly("1");
    assertThat(index.listNewKeys(Set.of("1.0", "5"), 4)).containsExactly("5");
    assertThat(List.of("1", "1.00", "2.0")).allMatch(index::mayHaveOtherSpelling);
    assertThat(index.hasUnnormalizedKey()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"A:150, false", "A:150.0, true", "A:150.5, true"})
  void fractionDoesNotOutweighAnInteger(String otherKey, boolean expected) {
    storedKeys.clear();
    storedKeys.addAll(List.of(otherKey, "A:152.5"));

    assertThat(createIndex(100).hasTypedSpelling(2)).isEqualTo(expected);
  }

  @Test
  void scansOnlyTheRowsThatALookupNeeds() {
    KeyIndex index = createIndex(100);

    assertThat(index.listNewKeys(Set.of("4"), 4)).isEmpty();
    assertThat(scannedKeys).containsExactly("4");
    assertThat(index.listNewKeys(Set.of("5"), 4)).containsExactly("5");
    storedKeys.add("5");
    scannedKeys.clear();
    assertThat(index.listNewKeys(Set.of("2", "6"), 5)).containsExactly("6");
    assertThat(scannedKeys).containsExactly("5");
    assertThat(index.mayHaveOtherSpelling("6")).isFalse();
  }

  private KeyIndex createIndex(int maxHashCount) {
    return new KeyIndex(
        (fromOrdinal, predicate) ->
            storedKeys.subList((int) fromOrdinal, storedKeys.size()).reversed().stream()
                .peek(scannedKeys::add)
                .anyMatch(predicate),
        maxHashCount);
  }
}
