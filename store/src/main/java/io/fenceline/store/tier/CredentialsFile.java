package io.fenceline.store.tier;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The variables of one profile in a file of {@code NAME=VALUE} lines: an AWS credentials file, or a
 * shell's or systemd's environment file. No error quotes a line, because it may hold a key.
 *
 * @param source names the profile and the file, for errors
 */
record CredentialsFile(Map<String, String> variables, String source) {
  private static final String DEFAULT_PROFILE = "default";
  private static final Pattern PROFILE =
      Pattern.compile("\\[\\s*(?:profile\\s+)?([^\\]]*?)\\s*]\\s*(?:[#;].*)?");
  private static final Pattern VARIABLE = Pattern.compile("(?:export\\s+)?(\\w+)\\s*(.*)");
  private static final Pattern VALUE =
      Pattern.compile("[=:]\\s*?(?:(?:\\s+[#;].*)|\\s*+([\"']?)(.*?)\\1(?:\\s+[#;].*)?)");

  /** {@code text} follows the variable's name. */
  private record Assignment(int lineNumber, String name, String text) {}

  /**
   * Reads {@code [default]}, or the only profile. Lines before any profile belong to the former.
   */
  static CredentialsFile readProfile(String file) {
    Map<String, List<Assignment>> profiles = parseProfiles(file);
    String name = profiles.size() == 1 ? profiles.keySet().iterator().next() : DEFAULT_PROFILE;
    if (profiles.size() > 1 && !profiles.containsKey(name)) {
      throw createError(
          file,
          "it has the profiles %s, but no [default]. Rename one, or put it into a file of its own"
              .formatted(profiles.keySet()));
    }
    return new CredentialsFile(
        parseValues(file, profiles.getOrDefault(name, List.of())),
        profiles.size() > 1 ? "profile [%s] of %s".formatted(name, file) : file);
  }

  @Override
  public String toString() {
    return source;
  }

  /** Ignores the lines that neither start a profile nor name a credential. */
  private static Map<String, List<Assignment>> parseProfiles(String file) {
    Map<String, List<Assignment>> profiles = new LinkedHashMap<>();
    String profileName = DEFAULT_PROFILE;
    int lineNumber = 0;
    for (String line : readText(file).replace("\uFEFF", "").lines().map(String::strip).toList()) {
      lineNumber++;
      Matcher profile = PROFILE.matcher(line);
      Matcher variable = VARIABLE.matcher(line);
      String name = variable.matches() ? variable.group(1).toUpperCase(Locale.ROOT) : "";
      if (profile.matches()) {
        profileName = profile.group(1);
        profiles.putIfAbsent(profileName, new ArrayList<>());
      } else if (line.startsWith("[")) {
        throw createError(file, "line %d is no valid [profile]".formatted(lineNumber));
      } else if (BucketCredentials.VARIABLE_NAMES.contains(name)) {
        profiles
            .computeIfAbsent(profileName, _ -> new ArrayList<>())
            .add(new Assignment(lineNumber, name, variable.group(2)));
      }
    }
    return profiles;
  }

  private static Map<String, String> parseValues(String file, List<Assignment> assignments) {
    Map<String, String> values = new HashMap<>();
    for (Assignment line : assignments) {
      Matcher matcher = VALUE.matcher(line.text());
      if (!matcher.matches()) {
        throw createError(
            file, "line %d is not %s=VALUE".formatted(line.lineNumber(), line.name()));
      }
      String value = matcher.group(2) == null ? "" : matcher.group(2);
      if (!values.computeIfAbsent(line.name(), _ -> value).equals(value)) {
        throw createError(
            file,
            "line %d sets %s again, to another value. Delete one of the lines"
                .formatted(line.lineNumber(), line.name()));
      }
    }
    return values;
  }

  private static String readText(String file) {
    try {
      return Files.readString(Path.of(file));
    } catch (CharacterCodingException _) {
      throw createError(file, "it is not UTF-8");
    } catch (IOException e) {
      throw createError(file, e.toString());
    }
  }

  private static FencelineException createError(String file, String cause) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot read the object store's credentials in %s: %s".formatted(file, cause));
  }
}
