package io.fenceline.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats text for a terminal. */
public final class TerminalText {

  private TerminalText() {}

  /** Replaces control characters, so that another user's text cannot issue terminal commands. */
  public static String escapeControls(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      char character = characters[index];
      if (Character.isISOControl(character) && character != '\n' && character != '\t') {
        characters[index] = '?';
      }
    }
    return new String(characters);
  }

  /**
   * Formats a value on one line. Null and empty collections are a dash, and enums are lowercase.
   */
  public static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "-";
      case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
      case Double number when number.toString().endsWith(".0") -> Long.toString(number.longValue());
      case Duration duration -> formatDuration(duration);
      case Map<?, ?> map -> formatValue(map.entrySet());
      case Map.Entry<?, ?> entry ->
          formatValue(entry.getKey()) + "=" + formatValue(entry.getValue());
      case Collection<?> elements ->
          elements.isEmpty()
              ? "-"
              : elements.stream().map(TerminalText::formatValue).collect(Collectors.joining(", "));
      default -> escapeControls(value.toString()).replace('\n', ' ');
    };
  }

  /** Shortens a wall-clock time for a listing. */
  public static Instant truncateToSeconds(Instant time) {
    return Instant.ofEpochSecond(time.getEpochSecond());
  }

  private static String formatDuration(Duration duration) {
    return !duration.isZero() && duration.equals(Duration.ofDays(duration.toDays()))
        ? duration.toDays() + "d"
        : duration.toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }
}
