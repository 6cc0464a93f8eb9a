package io.fenceline.cli;

import java.util.List;
import java.util.Locale;

/** Formats text for a terminal. */
public final class TerminalText {
  private static final List<String> BYTE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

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

  public static String formatBytes(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int exponent = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return String.format(
        Locale.ROOT,
        "%.1f %s",
        (double) byteCount / (1L << (10 * exponent)),
        BYTE_UNITS.get(exponent));
  }
}
