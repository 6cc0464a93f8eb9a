package io.fenceline.flow.syntax;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Parses a flow, and replaces the first {@code include} of each file in each namespace with the
 * file's statements. Declarations belong to no namespace, and are taken from each file once.
 */
public final class SourceExpander {
  /** The limit on the characters of a flow and all its included files. */
  public static final int MAX_SOURCE_LENGTH = 256 * 1024;

  private static final int MAX_INCLUDE_COUNT = 64;

  /** The statements of the flow or of a namespace, and the files that they come from. */
  private record Target(List<Statement> statements, Set<String> paths) {
    Target() {
      this(new ArrayList<>(), new HashSet<>());
    }
  }

  private final Function<String, Optional<String>> fileReader;
  private final Target flow = new Target();
  private final Set<String> includedPaths = new HashSet<>();
  private final Set<String> openPaths = new HashSet<>();
  private long sourceLength;
  private int includeCount;

  private SourceExpander(Function<String, Optional<String>> fileReader) {
    this.fileReader = fileReader;
  }

  /** Parses {@code text}. {@code fileReader} gets paths relative to the flow's directory. */
  public static List<Statement> parseWithIncludes(
      String fileName, String text, Function<String, Optional<String>> fileReader) {
    var expander = new SourceExpander(fileReader);
    expander.addFile(fileName, "", text, expander.flow);
    return expander.flow.statements();
  }

  private void addFile(String fileName, String path, String text, Target target) {
    sourceLength += text.length();
    if (sourceLength > MAX_SOURCE_LENGTH) {
      throw new Position(fileName, text, 0)
          .createError(
              "The flow and its included files exceed %s characters".formatted(MAX_SOURCE_LENGTH),
              "Split it into several flows.");
    }
    boolean isFirstInclusion = includedPaths.add(path);
    for (Statement statement : Parser.parseFile(fileName, text)) {
      if (statement instanceof Statement.Include(Token name, Token namespace)) {
        Target included = namespace == null ? target : new Target();
        includeFile(path, name, included);
        if (namespace != null) {
          target.statements().add(new Statement.Namespace(namespace, included.statements()));
        }
      } else if (!statement.isDeclaration()) {
        target.statements().add(statement);
      } else if (isFirstInclusion) {
        flow.statements().add(statement);
      }
    }
  }

  private void includeFile(String includingPath, Token name, Target target) {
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
    if (target.paths().add(path)) {
      if (++includeCount > MAX_INCLUDE_COUNT) {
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
      addFile(path, path, text, target);
    }
    openPaths.remove(path);
  }
}
