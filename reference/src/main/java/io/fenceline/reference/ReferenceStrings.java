package io.fenceline.reference;

import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.plan.Node;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The operators on strings. */
final class ReferenceStrings {
  private ReferenceStrings() {}

  static double evaluateCall(Node.StringCall call, double[] codes, ReferenceRecords records) {
    if (!ReferenceElementwise.isComplete(codes)) {
      return Double.NaN;
    }
    String text = records.decodeString(codes[0]);
    return switch (call.operator().getName()) {
      case "concat" -> records.encodeString(text + records.decodeString(codes[1]));
      case "parse_time" -> parseTime(call.operator(), text);
      case "key_part" ->
          Stream.of(
                  text.splitWithDelimiters(Pattern.quote(call.options().getText("separator")), -1))
              .skip(2L * (call.options().getInt("i") - 1))
              .mapToDouble(records::encodeString)
              .findFirst()
              .orElse(Double.NaN);
      default -> throw new UnsupportedOperationException(call.operator() + " has no reference");
    };
  }

  static double parseTime(OperatorDefinition operator, String text) {
    return parseExtendedTime(
        operator.getCanonicalName().endsWith("@5")
            ? text
            : text.replace(' ', 'T')
                .replace(',', '.')
                .replaceFirst("^(\\d{4})(\\d{2})(\\d{2})(T|$)", "$1-$2-$3$4")
                .replaceFirst("T(\\d{2})(\\d{2})(\\d{2})", "T$1:$2:$3")
                .replaceFirst("(T\\d{2})(\\d{2})", "$1:$2")
                .replaceFirst("(T.*[-+]\\d{2})(\\d{2})$", "$1:$2"));
  }

  private static double parseExtendedTime(String text) {
    String time = (text.contains(":") ? text : text + "T00:00").replace(' ', 'T');
    try {
      return toSeconds(
          OffsetDateTime.parse(time.matches(".*T.*[-+Z].*") ? time : time + "Z").toInstant());
    } catch (DateTimeParseException _) {
      return Double.NaN;
    }
  }

  static double toSeconds(Instant time) {
    return time.getEpochSecond() + time.getNano() / 1e9;
  }
}
