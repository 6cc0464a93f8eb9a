package io.fenceline.ingest.keys;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.ColumnType;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.keys.CheckedKeys.Outcome;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.KeySetVersion;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds a new key that is another spelling of a stored one, and so would split its history.
 *
 * <p>Invariant: if a dataset's registry entry has {@link KeyStyles}, every key that was ever
 * committed has them. If it is false, every such key is normalized. Keys that keep it so read no
 * segment, and their commits do not conflict. Thread-safe.
 */
public final class KeySpellingCheck {
  private static final int MAX_HASH_COUNT = 1_500_000;
  private static final int INDEX_OVERHEAD_HASH_COUNT = 100;

  private final IngestContext context;
  private final Cache<ContentHash, KeyIndex> indexes =
      Caffeine.newBuilder()
          .maximumWeight(2L * MAX_HASH_COUNT)
          .weigher(
              (ContentHash _, KeyIndex index) -> INDEX_OVERHEAD_HASH_COUNT + index.getHashCount())
          .build();

  public KeySpellingCheck(IngestContext context) {
    this.context = context;
  }

  /** Tells whether a stored key has the spelling of a float or timestamp of Parquet or Arrow. */
  public boolean hasTypedSpelling(DatasetInfo dataset) {
    return readIndex(dataset, index -> index.hasTypedSpelling(dataset.statistics().rowCount()));
  }

  /** The rows of {@code incoming} must be committed through the result. */
  public CheckedKeys checkKeys(String datasetName, IncomingKeys incoming, ReadOptions options) {
    return new CheckedKeys(() -> compareKeys(datasetName, incoming, options));
  }

  /** Reads the entry before the dataset, so that its version covers every key that is not seen. */
  private Outcome compareKeys(String datasetName, IncomingKeys incoming, ReadOptions options) {
    Set<String> keys = incoming.getKeys();
    if (keys.isEmpty()) {
      return Outcome.NO_NEW_KEYS;
    }
    Optional<RegistryEntry> entry =
        context.catalog().findEntry(KeySetVersion.NAMESPACE, datasetName);
    long version = entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT);
    Object state = entry.map(KeySpellingCheck::decodeState).orElse(null);
    KeyStyles styles = state instanceof KeyStyles stored ? stored.addKeys(keys) : KeyStyles.MIXED;
    if (styles.hasCommonStyle()
        ? styles.equals(state)
        : Boolean.FALSE.equals(state) && areNormalized(keys)) {
      return new Outcome(null, new KeySetVersion(version, false));
    }
    if (styles.hasCommonStyle()) {
      writeEntry(datasetName, styles, version);
      return compareKeys(datasetName, incoming, options);
    }
    Optional<DatasetInfo> dataset = context.findDataset(datasetName);
    Lookup lookup =
        dataset
            .map(info -> lookUpKeys(info, keys))
            .orElse(new Lookup(keys, false, false, KeyStyles.ANY));
    if (lookup.newKeys().isEmpty()) {
      return Outcome.NO_NEW_KEYS;
    }
    List<String> errors = new ArrayList<>();
    Predicate<String> isConflict =
        createConflictFinder(lookup.newKeys(), incoming, options, errors);
    if (keys.stream().anyMatch(isConflict)
        || (lookup.mayConflict()
            && new StoredKeyScanner(context, dataset.orElseThrow().datasetId())
                .matchAnyKey(0, isConflict))) {
      return new Outcome(errors.getFirst(), null);
    }
    // A later generation lacks the keys that an undone revert would bring back.
    if ((state == null || state.equals(true))
        && dataset.filter(info -> info.generation() > 1).isEmpty()) {
      writeEntry(datasetName, lookup.styles().addKeys(keys), version);
      return compareKeys(datasetName, incoming, options);
    }
    if (Boolean.TRUE.equals(state) || KeyStyles.MIXED.equals(state)) {
      Supplier<Outcome> fullCheck = () -> compareKeys(datasetName, incoming, options);
      return new Outcome(
          null,
          new KeySetVersion(version, true),
          dataset.isEmpty()
              ? null
              : () -> compareLaterKeys(dataset.orElseThrow(), isConflict, fullCheck));
    }
    writeEntry(
        datasetName,
        state instanceof KeyStyles
            ? KeyStyles.MIXED
            : !areNormalized(keys) || lookup.hasUnnormalizedKey(),
        version);
    return compareKeys(datasetName, incoming, options);
  }

  private static boolean areNormalized(Set<String> keys) {
    return keys.stream().allMatch(key -> KeySpellings.normalizeKey(key).equals(key));
  }

  /** Returns {@link KeyStyles}, or a boolean that tells whether a key is not normalized. */
  private static Object decodeState(RegistryEntry entry) {
    Object value = entry.decodeValue(Object.class);
    return value instanceof Boolean ? value : entry.decodeValue(KeyStyles.class);
  }

  /** Its time does not grow with the incoming keys, so that a large batch does not starve. */
  private Outcome compareLaterKeys(
      DatasetInfo checked, Predicate<String> isConflict, Supplier<Outcome> fullCheck) {
    Optional<RegistryEntry> entry =
        context.catalog().findEntry(KeySetVersion.NAMESPACE, checked.name());
    DatasetInfo current = context.findDataset(checked.name()).orElse(null);
    if (entry.isEmpty()
        || (decodeState(entry.get()) instanceof KeyStyles styles && styles.hasCommonStyle())
        || current == null
        || !current.datasetId().equals(checked.datasetId())
        || new StoredKeyScanner(context, current.datasetId())
            .matchAnyKey(checked.statistics().rowCount(), isConflict)) {
      return fullCheck.get();
    }
    return new Outcome(
        null,
        new KeySetVersion(entry.get().version(), true),
        () -> compareLaterKeys(current, isConflict, fullCheck));
  }

  private record Lookup(
      Set<String> newKeys, boolean mayConflict, boolean hasUnnormalizedKey, KeyStyles styles) {}

  private Lookup lookUpKeys(DatasetInfo dataset, Set<String> keys) {
    return readIndex(
        dataset,
        index -> {
          Set<String> newKeys = index.listNewKeys(keys, dataset.statistics().rowCount());
          return new Lookup(
              newKeys,
              newKeys.stream().anyMatch(index::mayHaveOtherSpelling),
              index.hasUnnormalizedKey(),
              index.getStyles());
        });
  }

  private <T> T readIndex(DatasetInfo dataset, Function<KeyIndex, T> reader) {
    KeyIndex index =
        indexes.get(
            dataset.datasetId(),
            id -> new KeyIndex(new StoredKeyScanner(context, id), MAX_HASH_COUNT));
    try {
      return reader.apply(index);
    } finally {
      indexes.put(dataset.datasetId(), index); // Updates its weight.
    }
  }

  /** Writes nothing if the entry no longer has {@code expectedVersion}. */
  private void writeEntry(String datasetName, Object value, long expectedVersion) {
    try {
      context.callUnfenced(
          new CatalogCommand.PutEntry(
              KeySetVersion.NAMESPACE,
              datasetName,
              Codec.encode(value),
              expectedVersion,
              ThreadLocalRandom.current().nextLong()));
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
        throw e;
      }
    }
  }

  /**
   * Returns a test of whether a key conflicts with one of {@code newKeys}, which adds to {@code
   * errors}.
   */
  private static Predicate<String> createConflictFinder(
      Set<String> newKeys, IncomingKeys incoming, ReadOptions options, List<String> errors) {
    Map<String, List<String>> keysBySpelling =
        newKeys.stream().collect(Collectors.groupingBy(KeySpellings::normalizeKey));
    return otherKey -> {
      for (String key :
          keysBySpelling.getOrDefault(KeySpellings.normalizeKey(otherKey), List.of())) {
        if (!incoming.haveCommonFile(key, otherKey)
            && !differInStringPart(key, otherKey, options)) {
          errors.add(describeConflict(key, otherKey, options));
        }
      }
      return !errors.isEmpty();
    };
  }

  /** A timestamp needs {@code --type string} to be a key at all, so that distinguishes no dates. */
  private static boolean differInStringPart(String key, String otherKey, ReadOptions options) {
    List<String> names =
        options.key().isEmpty() && !options.keyFromFilename()
            ? List.of(ReadOptions.KEY)
            : options.key();
    int firstIndex = options.keyFromFilename() ? 1 : 0;
    var separator = Pattern.compile(options.getKeySeparator(), Pattern.LITERAL);
    String[] parts = separator.split(key, firstIndex + names.size());
    String[] otherParts = separator.split(otherKey, firstIndex + names.size());
    List<String> stringNames =
        options.types().keySet().stream()
            .filter(name -> options.types().get(name) == ColumnType.STRING)
            .toList();
    return IntStream.range(firstIndex, Math.min(parts.length, otherParts.length))
        .anyMatch(index ->
            !parts[index].equals(otherParts[index])
                && !KeySpellings.hasDate(parts[index])
                && !ColumnNames.findMatches(stringNames, names.get(index - firstIndex)).isEmpty());
  }

  private static String describeConflict(String key, String otherKey, ReadOptions options) {
    return ("The new key '%s' is another spelling of the key '%s', and would split its history."
            + " Write the same spelling, or convert the key column with --type COLUMN=int64, float64 or boolean."
            + " If they are different keys, %s")
        .formatted(
            key,
            otherKey,
            options.format() == InputFormat.NATIVE
                ? "send rows of both in one batch"
                : "put rows of both in one file, or pass --type COLUMN=string");
  }
}
