package io.fenceline.flow;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.TypingRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Generates docs/operators.md from the catalog, and fails if the committed page differs. */
class OperatorReferenceTest {
  private static final String UPDATE_PROPERTY = "fenceline.updateDocs";
  private static final String TITLE =
      """
      # Operators

      <!-- Generated from the operator definitions: mvn test -pl flow -am -Dtest=OperatorReferenceTest -Dfenceline.updateDocs=true -->

      A parameter shown with `=` is optional and is passed by name. [The flow language](language.md) describes bars, nulls and regressions.
      """;

  @Test
  void referenceMatchesTheCatalog() throws IOException {
    Path file = Path.of(System.getProperty("fenceline.root"), "docs/operators.md");
    if (Boolean.getBoolean(UPDATE_PROPERTY)) {
      Files.writeString(file, generateReference());
    }

    assertThat(file)
        .as("regenerate it with -D%s=true", UPDATE_PROPERTY)
        .hasContent(generateReference());
  }

  private static String generateReference() {
    Map<String, String> rowsByIntroduction = new LinkedHashMap<>();
    for (OperatorDefinition operator : OperatorCatalog.getDefinitions()) {
      rowsByIntroduction.merge(
          getIntroduction(operator),
          "| `%s` | %s |\n".formatted(formatCall(operator), operator.getDescription()),
          String::concat);
    }
    return rowsByIntroduction.entrySet().stream()
        .map(section ->
            "\n## %s\n\n| operator | value |\n|---|---|\n%s"
                .formatted(section.getKey(), section.getValue()))
        .collect(joining("", TITLE, ""));
  }

  private static String formatCall(OperatorDefinition operator) {
    String name = operator.getName();
    if (name.matches("\\W+|and|or")) {
      return "x " + name + " y";
    }
    return name.equals("not") ? "not x" : Parameter.formatSignature(name, operator.getParameters());
  }

  private static String getIntroduction(OperatorDefinition operator) {
    return switch (operator.getFamily()) {
      case ELEMENTWISE ->
          "Element-wise\n\nThese apply to records or to bars. Except for `and`, `or`, `if`, `coalesce` and `is_null`, each is null if any argument is null.";
      case AGGREGATE ->
          "Aggregates\n\nThese turn one dataset's records into a value for each key and bar. They skip records whose e is null or whose `where` does not hold, order the others by (event_time, record_id), and are null if none remain.";
      case RECORD_JOIN ->
          "Record joins\n\nInside an aggregate, these read another record of the same key. They skip records whose e is null, and records that are max_age or more older than this one.";
      case TIME_SERIES, PANEL ->
          "Time series\n\nThese read each key's last n bars, including the current bar, whose age is 0. The `ts_` operators skip bars in which an argument is null, and are null with fewer than `min_count` observations.\n\n`scope` needs a calendar. `\"session\"` treats the bars of earlier sessions as null. `\"time_of_day\"` counts age in sessions, and takes the bar with the same number from each.";
      case CROSS_SECTION ->
          operator.getTypingRule() == TypingRule.GLOBAL
              ? "Cross-sectional statistics\n\nThese read one bar's members: the keys whose arguments are all non-null. Every key gets the value, which is null without members. With `by = g` they work within each value of the number or string g, or with `by = [a, b]` within each combination, and a key whose g is null gets null."
              : "Cross-sectional transforms\n\nMembers and `by` are as above. A key that is not a member gets null.";
      case SPECIAL -> "Others";
    };
  }
}
