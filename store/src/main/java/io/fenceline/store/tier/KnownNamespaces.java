package io.fenceline.store.tier;

import io.fenceline.core.DurableFiles;
import io.fenceline.core.GroupId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The namespaces that this store has seen for each group, as empty files in {@code directory}. A
 * forced recovery that loses a group's first move also loses its namespace, without which the
 * objects cannot be told from another cluster's. Thread-safe.
 */
record KnownNamespaces(Path directory) {
  /** Returns once the namespace is durable. */
  synchronized void addNamespace(GroupId groupId, String namespace) {
    Path file = directory.resolve(getPrefix(groupId) + namespace);
    if (Files.exists(file)) {
      return;
    }
    try {
      DurableFiles.createDirectories(directory);
      DurableFiles.writeAtomically(file, new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<String> listNamespaces(GroupId groupId) {
    if (!Files.exists(directory)) {
      return List.of();
    }
    String prefix = getPrefix(groupId);
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.startsWith(prefix))
          .map(name -> name.substring(prefix.length()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getPrefix(GroupId groupId) {
    return groupId + "-";
  }
}
