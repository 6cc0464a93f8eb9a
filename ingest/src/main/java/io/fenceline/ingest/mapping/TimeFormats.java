package io.fenceline.ingest.mapping;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.List;
import java.util.Locale;
import java.util.Set;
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
  private static final Pattern TWO_DIGIT_YEAR = Pattern.compile("%y|(?<![yu])(yy|uu)(?![yu])");
  private static final Set<String> JDK_ZONE_IDS = ZoneId.getAvailableZoneIds();
  private static final List<DateTimeFormatter> ZONE_NAMES =
      List.of(
          DateTimeFormatter.ofPattern("zzz", Locale.US),
          DateTimeFormatter.ofPattern("zzzz", Locale.US));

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
  static DateTimeFormatter compilePattern(String flag, String pattern) {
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
          "Invalid %s '%s': %s".formatted(flag, pattern, e.getMessage()),
          e);
    }
  }

  static boolean hasTwoDigitYear(String pattern) {
    return TWO_DIGIT_YEAR.matcher(pattern).find();
  }

  /**
   * A name such as IST or CST stands for several zones, so it can only confirm --timezone. The
   * names are the JDK's, and count only where its offset is also that of {@code zone}.
   */
  static void checkZoneName(String text, LocalDateTime local, TimeZoneRules zone) {
    ZoneOffset offset = zone.rules().getOffset(local);
    ZonedDateTime time =
        local.atZone(JDK_ZONE_IDS.contains(zone.name()) ? ZoneId.of(zone.name()) : offset);
    if (!time.getOffset().equals(offset)) {
      throw new CellException(
          "has a zone name, but the rules of %s have changed. Write the time with its UTC offset"
              .formatted(zone.name()));
    }
    if (ZONE_NAMES.stream().noneMatch(name -> containsWord(text, name.format(time)))) {
      throw new CellException(
          "names another time zone than --timezone %s, which is %s at that time"
              .formatted(zone.name(), ZONE_NAMES.getFirst().format(time)));
    }
  }

  private static boolean containsWord(String text, String word) {
    for (int start = 0, end = word.length(); end <= text.length(); start++, end++) {
      if (text.regionMatches(true, start, word, 0, word.length())
          && (start == 0 || !Character.isLetter(text.charAt(start - 1)))
          && (end == text.length() || !Character.isLetter(text.charAt(end)))) {
        return true;
      }
    }
    return false;
  }

  private static void appendDirectives(DateTimeFormatterBuilder builder, String pattern) {
    for (int index = 0; index < pattern.length(); index++) {
      if (pattern.charAt(index) != '%' || index + 1 == pattern.length()) {
        builder.appendLiteral(pattern.charAt(index));
      } else {
        // Without a separator beside it, a number needs its full width.
        boolean isCompact =
            isNumberDirective(pattern, index - 2) || isNumberDirective(pattern, index + 2);
        index++;
        appendDirective(builder, pattern.charAt(index), isCompact ? 2 : 1);
      }
    }
  }

  private static boolean isNumberDirective(String pattern, int index) {
    return pattern.startsWith("%", index)
        && index + 1 < pattern.length()
        && "YymdHIMSqFT".indexOf(pattern.charAt(index + 1)) >= 0;
  }

  private static void appendDirective(DateTimeFormatterBuilder builder, char directive, int width) {
    switch (directive) {
      case 'Y' -> builder.appendValue(ChronoField.YEAR, 4);
      case 'y' -> builder.appendValueReduced(ChronoField.YEAR, 2, 2, 1969);
      case 'm' -> builder.appendPattern("M".repeat(width));
      case 'q' -> builder.appendPattern("Q");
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
