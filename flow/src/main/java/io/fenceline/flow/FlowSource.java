package io.fenceline.flow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.syntax.SourceExpander;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The text of a flow and of the files that it includes.
 *
 * @param fileName the name that error messages use
 * @param includes the text of each included file, by its normalized path relative to the flow's
 *     directory, with {@code /} as the separator
 */
public record FlowSource(String fileName, String text, Map<String, String> includes) {
  public FlowSource {
    includes = Collections.unmodifiableSortedMap(new TreeMap<>(includes));
  }

  public static FlowSource of(String text) {
    return new FlowSource("flow", text, Map.of());
  }

  /** Reads {@code file}, and the files that it includes directly or indirectly. */
  public static FlowSource load(Path file) {
    String text =
        readFile(file)
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.INVALID_ARGUMENT, "Flow file %s does not exist".formatted(file)));
    Map<String, String> includes = new HashMap<>();
    SourceExpander.parseWithIncludes(
        file.toString(),
        text,
        path -> {
          Optional<String> included = readFile(file.resolveSibling(path));
          included.ifPresent(content -> includes.put(path, content));
          return included;
        });
    return new FlowSource(file.toString(), text, includes);
  }

  /** Reads only enough of an oversized file to exceed the compiler's limit on characters. */
  private static Optional<String> readFile(Path file) {
    try (InputStream stream = Files.newInputStream(file)) {
      return Optional.of(
          new String(stream.readNBytes(4 * SourceExpander.MAX_SOURCE_LENGTH), UTF_8));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Cannot read %s: %s".formatted(file, e.getMessage()), e);
    }
  }
}
