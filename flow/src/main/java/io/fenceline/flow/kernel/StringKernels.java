package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Locale;
import java.util.regex.Pattern;

/** The operators on strings. */
public final class StringKernels {
  public static final StringKernel CONCATENATION =
      (first, second, encoder) -> encoder.applyAsInt(first + second);
  public static final StringKernel TIME_PARSER = (text, _, _) -> parseSeconds(text);

  /** That of language version 5. */
  public static final StringKernel EXTENDED_TIME_PARSER =
      (text, _, _) -> parseExtendedSeconds(text);

  private static final Pattern BASIC_DATE = Pattern.compile("^(\\d{4})(\\d\\d)(\\d\\d)(?=$|[T ])");
  private static final Pattern BASIC_TIME = Pattern.compile("(?<=[T ])(\\d\\d)(\\d\\d)(\\d\\d)?");
  private static final Pattern BASIC_OFFSET =
      Pattern.compile("([T ][\\d:.,]{1,18}[-+]\\d\\d)(\\d\\d)$");

  private static final DateTimeFormatter TIME_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalStart()
          .appendOffset("+HH:mm", "Z")
          .optionalEnd()
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private StringKernels() {}

  public static StringKernel createPartSelector(Options options) {
    Pattern separator = Pattern.compile(options.getText("separator"), Pattern.LITERAL);
    int position = options.getInt("i");
    return (text, _, encoder) -> {
      String[] parts = separator.split(text, -1);
      return position > parts.length ? Double.NaN : encoder.applyAsInt(parts[position - 1]);
    };
  }

  /** Returns the seconds since the Unix epoch of an ISO 8601 date or time, or NaN. */
  public static double parseSeconds(String text) {
    String extended = BASIC_DATE.matcher(text).replaceFirst("$1-$2-$3");
    extended =
        BASIC_TIME
            .matcher(extended)
            .replaceFirst(time -> time.group(3) == null ? "$1:$2" : "$1:$2:$3");
    return parseExtendedSeconds(
        BASIC_OFFSET.matcher(extended).replaceFirst("$1:$2").replace(',', '.'));
  }

  /** As {@link #parseSeconds}, for only the format with hyphens, colons and a decimal point. */
  public static double parseExtendedSeconds(String text) {
    try {
      var time = OffsetDateTime.parse(text.replace(' ', 'T'), TIME_FORMAT);
      return time.toEpochSecond() + time.getNano() / 1e9;
    } catch (DateTimeParseException _) {
      return Double.NaN;
    }
  }
}
