package io.fenceline.ingest.mapping;

import io.fenceline.ingest.table.SourceFile;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** Applies the regular expression of {@code --known-time-from-filename}. */
final class FileNameTimes {
  static final String FLAG = "--known-time-from-filename";

  private static final int MAX_LENGTH = 255;
  private static final int MAX_STEP_COUNT = 100_000;

  private FileNameTimes() {}

  /** Returns the first group of {@code regex} in the file's name without its directory. */
  static String extractTime(String regex, SourceFile file) {
    String name = ColumnMapping.removeDirectory(file.name());
    if (name.length() > MAX_LENGTH) {
      throw file.createError(
          "%s needs a name of at most %d characters".formatted(FLAG, MAX_LENGTH));
    }
    Matcher matcher = compileRegex(regex).matcher(new BoundedText(name, regex));
    if (!matcher.find() || matcher.group(1) == null) {
      throw file.createError("the name '%s' does not match %s '%s'".formatted(name, FLAG, regex));
    }
    return matcher.group(1);
  }

  private static Pattern compileRegex(String regex) {
    String expected =
        "a regular expression of at most %d characters with a group, such as '_(\\d+-\\d+-\\d+)'"
            .formatted(MAX_LENGTH);
    try {
      Pattern pattern = regex.length() > MAX_LENGTH ? null : Pattern.compile(regex);
      if (pattern == null || pattern.matcher("").groupCount() == 0) {
        throw TimeOptions.createError(FLAG, regex, expected);
      }
      return pattern;
    } catch (PatternSyntaxException e) {
      throw TimeOptions.createError(FLAG, regex, expected + ". " + e.getDescription());
    }
  }

  /** Ends a match that backtracks too much. */
  private static final class BoundedText implements CharSequence {
    private final String text;
    private final String regex;
    private int stepCount;

    BoundedText(String text, String regex) {
      this.text = text;
      this.regex = regex;
    }

    @Override
    public char charAt(int index) {
      if (++stepCount > MAX_STEP_COUNT) {
        throw TimeOptions.createError(
            FLAG, regex, "one that matches in at most %d steps".formatted(MAX_STEP_COUNT));
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      return text.subSequence(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
