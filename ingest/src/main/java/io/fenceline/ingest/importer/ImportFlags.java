package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.RepeatRule;
import java.time.LocalTime;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;

/** The flags that decide which rows a file gives, as the catalog records them with the file. */
record ImportFlags(SortedMap<String, String> valuesByName) {
  /** Is recorded beside the flags: the path that supplied an import's only key. */
  static final String KEY_PATH = "key_path";

  /** Each of these only resolves a refusal, so omitting it changes no row. */
  private static final Set<String> RESOLVING_NAMES =
      Set.of("repeats", "ties", "overlap", "missing_columns");

  private static final Map<String, String> SINGULAR_NAMES =
      Map.of(
          "skip_prefixes",
          "skip_prefix",
          "types",
          "type",
          "null_values",
          "null_value",
          "column_null_values",
          "column_null_value");

  private static final Set<String> KNOWN_TIME_NAMES =
      Set.of(
          "known_time",
          "known_time_unit",
          "known_time_format",
          "known_time_from_filename",
          "known_delay",
          "time_unit",
          "time_format",
          "timezone");

  static ImportFlags of(ImportRequest request) {
    var flags = new ImportFlags(new TreeMap<>());
    JsonNode tree = Codec.getJsonMapper().valueToTree(request);
    tree.path("options").properties().stream()
        .filter(option -> !option.getKey().equals("format"))
        .forEach(option -> flags.addFlag(option.getKey(), option.getValue()));
    flags.addFlag("known_delay", tree.path("known_delay"));
    RESOLVING_NAMES.forEach(name -> flags.addFlag(name, tree.path(name)));
    return flags;
  }

  /**
   * Returns the {@code flags} of an earlier import, with the rule that it took from its dataset.
   */
  static Map<String, String> addDatasetRule(Map<String, String> flags, @Nullable RepeatRule rule) {
    Map<String, String> effectiveFlags = new TreeMap<>(flags);
    if (rule != null) {
      effectiveFlags.putIfAbsent("repeats", rule.name().toLowerCase(Locale.ROOT));
    }
    return effectiveFlags;
  }

  boolean hasSameKnownAt(@Nullable ImportDetails earlier) {
    return earlier != null
        && Objects.equals(earlier.flags().get("known_at"), valuesByName.get("known_at"));
  }

  /** Tells whether an earlier import found and read its known times as this one does. */
  boolean hasSameKnownTimeFlags(ImportDetails earlier) {
    return earlier.flags().containsKey("known_at") == valuesByName.containsKey("known_at")
        && KNOWN_TIME_NAMES.stream()
            .allMatch(name -> Objects.equals(earlier.flags().get(name), valuesByName.get(name)));
  }

  /** Tells whether an import gave known dates a time of day. */
  static boolean hasKnownDates(ImportDetails details) {
    String timeOfDay = details.flags().get("known_time_of_day");
    return timeOfDay != null && !LocalTime.parse(timeOfDay).equals(LocalTime.MIDNIGHT);
  }

  /** Refuses to skip a file that was imported with other flags. */
  void checkSameFlags(
      Map<String, String> earlier, Predicate<String> isCompared, String dataset, String fileName) {
    Set<String> names = new TreeSet<>(valuesByName.keySet());
    names.addAll(earlier.keySet());
    names.remove(KEY_PATH);
    names.removeIf(isCompared.negate());
    names.removeIf(name ->
        Objects.equals(earlier.get(name), valuesByName.get(name))
            || (RESOLVING_NAMES.contains(name)
                && !(earlier.containsKey(name) && valuesByName.containsKey(name))));
    if (names.isEmpty()) {
      return;
    }
    List<String> differences =
        names.stream()
            .map(name ->
                "%s was %s and is now %s"
                    .formatted(
                        formatFlag(name),
                        earlier.getOrDefault(name, "not given"),
                        valuesByName.getOrDefault(name, "not given")))
            .toList();
    throw new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        ("%s is already imported with other flags: %s. To replace its rows, run `dataset revert %s"
                + " --to SNAPSHOT` with a snapshot from before that import, or `--to empty`, and"
                + " import again. To keep its rows, leave the file out")
            .formatted(fileName, String.join("; ", differences), dataset));
  }

  static String formatFlag(String name) {
    return "--" + SINGULAR_NAMES.getOrDefault(name, name).replace('_', '-');
  }

  /** Omits a default value, so that a release that adds a flag finds no difference. */
  private void addFlag(String name, JsonNode value) {
    if (value.isString()) {
      valuesByName.put(name, value.asString());
    } else if (value.isNumber() || value.booleanValue(false) || !value.isEmpty()) {
      valuesByName.put(
          name,
          Codec.getJsonMapper()
              .writer()
              .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
              .writeValueAsString(value));
    }
  }
}
