package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.protocol.catalog.CatalogCommand.DeleteEntry;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntries;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogQuery.GetEntry;
import io.fenceline.protocol.catalog.CatalogQuery.ListEntries;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegistryTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void distinguishesRetryFromConflictingWrite() {
    putEntry("users", "ann", RegistryEntry.ABSENT, 1);
    putEntry("users", "ann", 1, 2);

    putEntry("users", "ann", RegistryEntry.ABSENT, 1);

    CatalogFixture.assertRejected(
        ErrorCode.SEQUENCE_CONFLICT, () -> putEntry("users", "ann", 1, 3));
    assertThat(catalog.call(new GetEntry("users", "ann")).decodeValue(Long.class)).isEqualTo(2);
  }

  @Test
  void writesSeveralEntriesTogetherOrNotAtAll() {
    var ann = new PutEntry("users", "ann", new byte[0], RegistryEntry.ABSENT, 1);
    var bob = new PutEntry("users", "bob", new byte[0], RegistryEntry.ABSENT, 2);
    var outdatedBob = new PutEntry("users", "bob", new byte[0], 5, 3);

    CatalogFixture.assertRejected(
        ErrorCode.SEQUENCE_CONFLICT,
        () -> catalog.call(new PutEntries(List.of(ann, outdatedBob), List.of())));
    assertThat(catalog.call(new ListEntries("users", "", null))).isEmpty();

    catalog.call(new PutEntries(List.of(ann, bob), List.of()));
    catalog.call(new PutEntries(List.of(ann, bob), List.of()));
    assertThat(catalog.call(new ListEntries("users", "", null)))
        .extracting(RegistryEntry::version)
        .containsExactly(1L, 1L);
  }

  @Test
  void listsKeysOfOneNamespaceByPrefixAndPage() {
    List.of("a", "ab", "abc", "b")
        .forEach(key -> putEntry("user", key, RegistryEntry.ANY_VERSION, 1));
    putEntry("users", "aa", RegistryEntry.ANY_VERSION, 1);
    catalog.call(new DeleteEntry("user", "b"));

    assertThat(catalog.call(new ListEntries("user", "", null)))
        .extracting(RegistryEntry::key)
        .containsExactly("a", "ab", "abc");
    assertThat(catalog.call(new ListEntries("user", "ab", "ab")))
        .extracting(RegistryEntry::key)
        .containsExactly("abc");
  }

  @Test
  void listsManySmallValuesInOnePage() {
    List<String> keys = List.of("a", "b", "c", "d", "da", "e", "f", "g", "h");
    keys.forEach(key -> putEntry("users", key, RegistryEntry.ABSENT, 1));

    assertThat(catalog.call(new ListEntries("users", "", null)))
        .extracting(RegistryEntry::key)
        .isEqualTo(keys);
  }

  @Test
  void boundsAPageOfLargeValues() {
    for (String key : List.of("a", "b", "c", "d", "e")) {
      catalog.call(
          new PutEntry(
              "plugins",
              key,
              new byte[RegistryEntry.MAX_VALUE_BYTE_COUNT],
              RegistryEntry.ABSENT,
              1));
    }

    assertThat(catalog.call(new ListEntries("plugins", "", null)))
        .extracting(RegistryEntry::key)
        .containsExactly("a", "b", "c", "d");
  }

  @Test
  void refusesControlCharacterInKey() {
    CatalogFixture.assertRejected(
        ErrorCode.INVALID_ARGUMENT, () -> putEntry("users", "a\0b", 0, 1));
  }

  private void putEntry(String namespace, String key, long expectedVersion, long requestId) {
    catalog.call(new PutEntry(namespace, key, Codec.encode(requestId), expectedVersion, requestId));
  }
}
