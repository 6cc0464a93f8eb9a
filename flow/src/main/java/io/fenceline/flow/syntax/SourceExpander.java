package io.fenceline.flow.syntax;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Parses a flow, and replaces the first {@code include} of each file with the file's statements.
 */
public final class SourceExpander {
  /** The limit on the characters of a flow and all its included files. */
  public static final int MAX_SOURCE_LENGTH = 256 * 1024;

  private static final int MAX_INCLUDE_COUNT = 64;

  private final Function<String, Optional<String>> fileReader;
  private final List<Statement> statements = new ArrayList<>();
  private final Set<String> includedPaths = new HashSet<>();
  private final Set<String> openPaths = new HashSet<>();
  private long sourceLength;

  private SourceExpander(Function<String, Optional<String>> fileReader) {
    this.fileReader = fileReader;
  }

  /** Parses {@code text}. {@code fileReader} gets paths relative to the flow's directory. */
  public static List<Statement> parseWithIncludes(
      String fileName, String text, Function<String, Optional<String>> fileReader) {
    var expander = new SourceExpander(fileReader);
    expander.addFile(fileName, "", text);
    return expander.statements;
  }

  private void addFile(String fileName, String path, String text) {
    sourceLength += text.length();
    if (sourceLength > MAX_SOURCE_LENGTH) {
      throw new Position(fileName, text, 0)
          .createError(
              "The flow and its included files exceed %s characters".formatted(MAX_SOURCE_LENGTH),
              "Split it into several flows.");
    }
    for (Statement statement : Parser.parseFile(fileName, text)) {
      if (statement instanceof Statement.Directive(Token keyword, Token name)
          && keyword.text().equals("include")) {
        includeFile(path, name);
      } else {
        statements.add(statement);
      }
    }
  }

  private void includeFile(String includingPath, Token name) {
    // The suffix keeps a flow from another author from uploading arbitrary local files.
    if (!name.text().matches("(?!/)[^\\\\:\\p{Cc}\\p{Cs}]*\\.flow")) {
      throw name.position()
          .createError(
              "Invalid include path '%s'".formatted(name.text()),
              "Write a relative path that ends in .flow, with / between directories.");
    }
    String path =
        Path.of(includingPath)
            .resolveSibling(name.text())
            .normalize()
            .toString()
            .replace('\\', '/');
    if (!openPaths.add(path)) {
      throw name.position()
          .createError("'%s' includes itself".formatted(path), "Remove one include of the cycle.");
    }
    if (includedPaths.add(path)) {
      if (includedPaths.size() > MAX_INCLUDE_COUNT) {
        throw name.position()
            .createError(
                "The flow includes more than %s files".formatted(MAX_INCLUDE_COUNT),
                "Merge some of them.");
      }
      String text =
          fileReader
              .apply(path)
              .orElseThrow(() ->
                  name.position()
                      .createError(
                          "The included file '%s' is missing".formatted(path),
                          "The path is relative to the including file."));
      addFile(path, path, text);
    }
    openPaths.remove(path);
  }
}
