package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.SourceLayout;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.table.ColumnNames;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.node.ObjectNode;

/** The {@link ImportFlags} that describe a source, and not one delivery. */
record SpecFlags(SortedMap<String, String> valuesByName) {
  /** The flag {@code --known-at} is stored with this value: each import must give its own. */
  private static final String ANY_TIME = "TIME";

  private static final String KNOWN_AT = "known_at";

  /** An import with one of these describes its source itself. */
  private static final Set<String> KEY_AND_TIME_NAMES =
      Set.of(
          "key",
          "key_from_filename",
          "event_time",
          "known_time",
          "known_delay",
          "known_time_from_filename",
          "time_unit",
          "time_format",
          "timezone",
          "event_time_shift",
          "session_close",
          "period",
          "column_names");

  /** Each of these can change a value or time that is also valid without it. */
  private static final Set<String> CONVERSION_NAMES =
      Set.of(
          "event_time_shift",
          "null_values",
          "column_null_values",
          "decimal_comma",
          "thousands_separator");

  /** A row that has been exported is read as the same row under each of these. */
  private static final Set<String> IDEMPOTENT_NAMES =
      Set.of(
          "time_unit",
          "time_format",
          "timezone",
          "known_time_unit",
          "known_time_format",
          "null_values",
          "column_null_values",
          "types",
          "columns",
          "skip_prefixes",
          "encoding",
          "delimiter",
          "repeats",
          "ties",
          "overlap",
          "missing_columns");

  /** The values that only restate a default. */
  private static final Map<String, String> DEFAULT_VALUES =
      Map.of(
          "key", Codec.toJson(List.of(ReadOptions.KEY)),
          "event_time", ReadOptions.EVENT_TIME,
          "known_time", ReadOptions.KNOWN_TIME,
          "record_id", ReadOptions.RECORD_ID,
          "deleted", ReadOptions.DELETED);

  static final SpecFlags NONE = of(Map.of());

  private static final Set<String> REQUEST_NAMES =
      Set.of("known_delay", "repeats", "ties", "overlap", "missing_columns");

  /** The options that {@link ImportFlags} records as JSON. */
  private static final Set<String> JSON_NAMES =
      Arrays.stream(ReadOptions.class.getRecordComponents())
          .filter(component -> component.getType() != String.class)
          .map(RecordComponent::getName)
          .map(name -> PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, name))
          .collect(Collectors.toSet());

  static SpecFlags of(ImportRequest request) {
    return of(ImportFlags.of(request).valuesByName());
  }

  static SpecFlags of(Map<String, String> importFlags) {
    SortedMap<String, String> values = new TreeMap<>(importFlags);
    values.remove(ImportFlags.KEY_PATH);
    values.remove("overlap", "keep");
    values.replace(KNOWN_AT, ANY_TIME);
    return new SpecFlags(values);
  }

  boolean hasKeyOrTimeFlag() {
    return valuesByName.keySet().stream().anyMatch(KEY_AND_TIME_NAMES::contains);
  }

  boolean hasSameKeyAndTimeFlags(SpecFlags other) {
    return KEY_AND_TIME_NAMES.stream()
        .allMatch(name -> Objects.equals(findValue(name), other.findValue(name)));
  }

  boolean convertsValues() {
    return valuesByName.keySet().stream().anyMatch(CONVERSION_NAMES::contains);
  }

  /** Tells whether these flags would give the rows of an export other keys, times or numbers. */
  boolean changesExports() {
    return valuesByName.keySet().stream()
        .anyMatch(name -> findValue(name) != null && !IDEMPOTENT_NAMES.contains(name));
  }

  /** Tells whether a source's file can be valid without these flags, and then has other rows. */
  boolean changesDeliveries() {
    return changesExports() || convertsValues() || valuesByName.containsKey("skip_prefixes");
  }

  /** Tells whether a flag, and not a column, gives the known times. */
  boolean hasKnownTimeRule() {
    return hasKnownAt()
        || valuesByName.containsKey("known_delay")
        || valuesByName.containsKey("known_time_from_filename");
  }

  /** Returns null for a flag that is absent, or that restates its default. */
  private @Nullable String findValue(String name) {
    String value = valuesByName.get(name);
    boolean isKeyPart = name.equals("key") && valuesByName.containsKey("key_from_filename");
    return !isKeyPart && Objects.equals(value, DEFAULT_VALUES.get(name)) ? null : value;
  }

  /** With a null {@code value}, removes the flag. */
  SpecFlags withFlag(String name, @Nullable String value) {
    SortedMap<String, String> values = new TreeMap<>(valuesByName);
    values.compute(name, (_, _) -> value);
    return new SpecFlags(values);
  }

  boolean hasKnownAt() {
    return valuesByName.containsKey(KNOWN_AT);
  }

  /** Returns these flags with the types that a later import has given their columns. */
  SpecFlags withTypes(Schema schema) {
    List<String> names = schema.columns().stream().map(Schema.Column::name).toList();
    SortedMap<String, String> values = new TreeMap<>(valuesByName);
    values.computeIfPresent(
        "types",
        (flagName, text) -> {
          var types = (ObjectNode) parseValue(flagName, text);
          for (String name : List.copyOf(types.propertyNames())) {
            for (int index : ColumnNames.findMatches(names, name)) {
              types.set(
                  name, Codec.getJsonMapper().valueToTree(schema.columns().get(index).type()));
            }
          }
          return types.toString();
        });
    return new SpecFlags(values);
  }

  /** Returns the flags for a file that states its known times in another way. */
  SpecFlags withoutKnownTimes(boolean keepsColumn) {
    SortedMap<String, String> values = new TreeMap<>(valuesByName);
    values
        .keySet()
        .removeIf(name -> name.startsWith("known_") && !(keepsColumn && name.equals("known_time")));
    return new SpecFlags(values);
  }

  /**
   * Returns {@code request} with these flags. Its own override them, or extend a list of markers or
   * types.
   */
  ImportRequest applyTo(ImportRequest request) {
    ObjectNode tree =
        Codec.getJsonMapper()
            .valueToTree(request.withOptions(ReadOptions.orDefault(request.options())));
    Set<String> givenNames = ImportFlags.of(request).valuesByName().keySet();
    valuesByName.forEach((name, text) -> {
      ObjectNode parent = REQUEST_NAMES.contains(name) ? tree : tree.withObjectProperty("options");
      JsonNode value = parseValue(name, text);
      if (!givenNames.contains(name)) {
        if (!name.equals(KNOWN_AT)) {
          parent.set(name, value);
        }
      } else if (value.isObject() || name.equals("null_values") || name.equals("skip_prefixes")) {
        parent.set(name, mergeValues(value, parent.get(name)));
      }
    });
    return Codec.getJsonMapper().treeToValue(tree, ImportRequest.class);
  }

  SourceSpec describe(String name, @Nullable SourceLayout layout) {
    List<String> arguments = new ArrayList<>();
    valuesByName.forEach((flagName, text) -> {
      JsonNode value = parseValue(flagName, text);
      String flag = ImportFlags.formatFlag(flagName);
      if (value.isBoolean()) {
        arguments.add(flag);
      } else {
        listArguments(flagName, value)
            .forEach(argument ->
                arguments.add(
                    flag + (argument.startsWith("-") ? "=" : " ") + quoteArgument(argument)));
      }
    });
    ImportRequest request = applyTo(ImportRequest.of(name));
    return new SourceSpec(
        name,
        String.join(" ", arguments),
        ReadOptions.orDefault(request.options()),
        request.repeats(),
        layout);
  }

  private static JsonNode mergeValues(JsonNode stored, JsonNode given) {
    if (stored instanceof ObjectNode object) {
      given
          .properties()
          .forEach(property ->
              object.set(
                  property.getKey(),
                  object.path(property.getKey()).isArray()
                      ? mergeValues(object.get(property.getKey()), property.getValue())
                      : property.getValue()));
      return object;
    }
    return Codec.getJsonMapper()
        .valueToTree(Stream.of(stored, given).flatMap(JsonNode::valueStream).distinct().toList());
  }

  private static JsonNode parseValue(String name, String text) {
    return JSON_NAMES.contains(name)
        ? Codec.getJsonMapper().readTree(text)
        : Codec.getJsonMapper().getNodeFactory().stringNode(text);
  }

  /** Returns the argument of each occurrence of a flag. */
  private static List<String> listArguments(String name, JsonNode value) {
    if (value.isObject()) {
      return value
          .propertyStream()
          .flatMap(property ->
              listArguments(name, property.getValue()).stream()
                  .map(item -> property.getKey() + "=" + item))
          .toList();
    }
    List<String> items =
        value.isArray()
            ? value.valueStream().map(JsonNode::asString).toList()
            : List.of(value.asString());
    return Set.of("key", "columns", "column_names").contains(name)
        ? List.of(String.join(",", items))
        : items;
  }

  private static String quoteArgument(String argument) {
    return argument.matches("[\\w%+,./:=@-]+")
        ? argument
        : "'" + argument.replace("'", "'\\''") + "'";
  }
}
