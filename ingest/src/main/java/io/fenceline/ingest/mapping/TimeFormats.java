package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formatters of text times. All are strict: 30 February is an error. */
final class TimeFormats {
  /** ISO-8601 with {@code T} or a space, or a date alone. The offset is optional. */
  private static final DateTimeFormatter ISO =
      buildFormatter(
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern("uuuu-M-d[['T'][ ]H:mm[:ss")
              .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
              .appendPattern("][ ][")
              .parseLenient()
              .appendOffset("+HH", "Z")
              .appendPattern("]]"));

  private static final Pattern COMPACT_OFFSET = Pattern.compile("(:.*[+-]\\d\\d)(\\d\\d)$");
  private static final Pattern UTC_SUFFIX = Pattern.compile(" ?(UTC|GMT)$");

  private TimeFormats() {}

  static @Nullable TemporalAccessor parseIso(String text) {
    TemporalAccessor fields = tryParse(ISO, text);
    return fields != null ? fields : tryParse(ISO, normalizeIsoText(text));
  }

  static @Nullable TemporalAccessor tryParse(DateTimeFormatter formatter, String text) {
    try {
      return formatter.parse(text);
    } catch (DateTimeParseException e) {
      return null;
    }
  }

  /** Rewrites the unambiguous spellings that {@link #ISO} lacks: 2024/01/02, +0100 and UTC. */
  private static String normalizeIsoText(String text) {
    String withOffset = UTC_SUFFIX.matcher(text.strip().replace('/', '-')).replaceFirst("Z");
    return COMPACT_OFFSET.matcher(withOffset).replaceFirst("$1:$2");
  }

  /** Compiles a strftime pattern if it has a {@code %}, and otherwise a java.time pattern. */
  static DateTimeFormatter compilePattern(String pattern) {
    var builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    try {
      if (pattern.contains("%")) {
        appendDirectives(builder, pattern);
      } else {
        builder.appendPattern(pattern).parseDefaulting(ChronoField.ERA, 1);
      }
      return buildFormatter(builder);
    } catch (IllegalArgumentException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid --time-format '%s': %s".formatted(pattern, e.getMessage()),
          e);
    }
  }

  private static void appendDirectives(DateTimeFormatterBuilder builder, String pattern) {
    // Without separators between them, numbers need their full width.
    boolean isCompact = Pattern.compile("%[YymdHIMS]%[YymdHIMS]").matcher(pattern).find();
    for (int index = 0; index < pattern.length(); index++) {
      if (pattern.charAt(index) != '%' || index + 1 == pattern.length()) {
        builder.appendLiteral(pattern.charAt(index));
      } else {
        index++;
        appendDirective(builder, pattern.charAt(index), isCompact ? 2 : 1);
      }
    }
  }

  private static void appendDirective(DateTimeFormatterBuilder builder, char directive, int width) {
    switch (directive) {
      case 'Y' -> builder.appendValue(ChronoField.YEAR, 4);
      case 'y' -> builder.appendValueReduced(ChronoField.YEAR, 2, 2, 1969);
      case 'm' -> builder.appendPattern("M".repeat(width));
      case 'd' -> builder.appendPattern("d".repeat(width));
      case 'H' -> builder.appendPattern("H".repeat(width));
      case 'I' -> builder.appendPattern("h".repeat(width));
      case 'M' -> builder.appendPattern("mm");
      case 'S' -> builder.appendPattern("ss");
      case 'f' -> builder.appendFraction(ChronoField.NANO_OF_SECOND, 1, 9, false);
      case 'p' -> builder.appendPattern("a");
      case 'a' -> builder.appendPattern("EEE");
      case 'b' -> builder.appendPattern("MMM");
      case 'B' -> builder.appendPattern("MMMM");
      case 'z' -> builder.appendPattern("[XXX][XX]");
      case 'F' -> builder.appendPattern("uuuu-MM-dd");
      case 'T' -> builder.appendPattern("HH:mm:ss");
      case '%' -> builder.appendLiteral('%');
      default -> throw new IllegalArgumentException("unknown directive %" + directive);
    }
  }

  private static DateTimeFormatter buildFormatter(DateTimeFormatterBuilder builder) {
    return builder.toFormatter(Locale.US).withResolverStyle(ResolverStyle.STRICT);
  }
}
