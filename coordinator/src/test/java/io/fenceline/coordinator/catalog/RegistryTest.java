package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.protocol.catalog.CatalogCommand.DeleteEntry;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogCommand.RecordSubmission;
import io.fenceline.protocol.catalog.CatalogQuery.GetEntry;
import io.fenceline.protocol.catalog.CatalogQuery.ListEntries;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.SubmissionHistory;
import io.fenceline.protocol.gate.RunId;
import java.util.List;
import java.util.Optional;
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
        () -> recordSubmission(1, false, null, List.of(ann, outdatedBob)));
    assertThat(catalog.call(new ListEntries("users", "", null))).isEmpty();

    assertThat(catalog.call(new ListEntries(SubmissionHistory.NAMESPACE, "", null))).isEmpty();

    recordSubmission(1, false, null, List.of(ann, bob));
    recordSubmission(1, false, null, List.of(ann, bob));
    assertThat(catalog.call(new ListEntries("users", "", null)))
        .extracting(RegistryEntry::version)
        .containsExactly(1L, 1L);
  }

  @Test
  void ordersSubmissionsByTheLogAndIgnoresRepeatsOfEarlierOnes() {
    recordSubmission(20, false, null, List.of());
    recordSubmission(10, false, null, List.of());
    recordSubmission(20, false, null, List.of());
    recordSubmission(15, true, null, List.of());
    assertThat(readSubmissions()).containsExactly(createSubmission(10), createSubmission(20));

    recordSubmission(30, true, null, List.of());
    assertThat(readSubmissions()).first().isEqualTo(createSubmission(30));
  }

  @Test
  void refusesSubmissionWhoseCachedVersionIsNotStored() {
    var cached = new RegistryEntry("ann/momentum/1", 1, Codec.encode(7L));
    CatalogFixture.assertRejected(
        ErrorCode.SEQUENCE_CONFLICT, () -> recordSubmission(1, false, cached, List.of()));
    putEntry(FenceTargets.FLOW_VERSIONS, cached.key(), RegistryEntry.ABSENT, 6);
    CatalogFixture.assertRejected(
        ErrorCode.SEQUENCE_CONFLICT, () -> recordSubmission(2, false, cached, List.of()));

    putEntry(FenceTargets.FLOW_VERSIONS, cached.key(), RegistryEntry.ANY_VERSION, 7);
    recordSubmission(3, false, cached, List.of());

    assertThat(readSubmissions()).containsExactly(createSubmission(3));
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

  private void recordSubmission(
      long submitTime, boolean isRepeat, RegistryEntry lastVersion, List<PutEntry> entries) {
    catalog.call(
        new RecordSubmission(
            "ann/momentum/",
            createSubmission(submitTime),
            submitTime,
            isRepeat,
            Long.MIN_VALUE,
            lastVersion,
            entries,
            List.of()));
  }

  private List<SubmissionHistory.Entry> readSubmissions() {
    return SubmissionHistory.decode(
            Optional.of(catalog.call(new GetEntry(SubmissionHistory.NAMESPACE, "ann/momentum/"))),
            0)
        .submissions();
  }

  private static SubmissionHistory.Entry createSubmission(long submitTime) {
    ContentHash flowId = ContentHash.of("flow " + submitTime);
    return new SubmissionHistory.Entry(flowId, new RunId("r0-%020d".formatted(submitTime)));
  }
}
