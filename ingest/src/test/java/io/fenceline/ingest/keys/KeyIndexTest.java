package io.fenceline.ingest.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  @ParameterizedTest
  @CsvSource({
    "A:152.5 A:150.0 B:7.0, true",
    "A:150.00 A:152.50 A:0.125, true",
    "1.0E7 5.0, true",
    "10:150.0:True 11:7.5:False, true",
    "2024-03-15T00:00:00 2024-03-15T09:30:00, true",
    "A:150.0 A:7, false",
    "A:150.0 A:7.00, false",
    "True true, false",
    "2024-03-15T00:00:00 2024-03-16, false",
    "2024.0-01-02, false"
  })
  void findsTheCommonStyleOfKeys(String keys, boolean expected) {
    assertThat(KeyStyles.ANY.addKeys(List.of(keys.split(" ", -1))).hasCommonStyle())
        .isEqualTo(expected);
  }

  @Test
  void givesNoCommonStyleToTwoSpellingsOfOneKey() {
    List<String> parts =
        List.of(
            "1",
            "1.0",
            "1.00",
            "1.5",
            "1.50",
            "1.0E7",
            "10000000",
            "1e+07",
            "0.1",
            "0.10000000149011612",
            "true",
            "True",
            "TRUE",
            "2024",
            "2024.0",
            "01-02",
            "2024-01-02",
            "2024-01-02T00:00:00",
            "2024-01-02 00:00:00",
            "00:00:00",
            "10:00:00Z",
            "10:00:00+00:00");
    Map<String, List<String>> keysBySpelling =
        parts.stream()
            .flatMap(first ->
                Stream.of(":", "-", " ", "T", ".")
                    .flatMap(separator -> parts.stream().map(second -> first + separator + second)))
            .distinct()
            .collect(Collectors.groupingBy(KeySpellings::normalizeKey));

    assertThat(keysBySpelling.values())
        .anyMatch(keys -> keys.size() > 1)
        .allSatisfy(keys ->
            keys.forEach(key ->
                assertThat(keys)
                    .filteredOn(other -> !other.equals(key))
                    .noneMatch(other -> KeyStyles.ANY.addKey(key).addKey(other).hasCommonStyle())));
  }
}
