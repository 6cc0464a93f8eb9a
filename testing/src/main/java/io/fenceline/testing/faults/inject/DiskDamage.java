package io.fenceline.testing.faults.inject;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Changes the files of a node's data directory, which the node may be using. */
final class DiskDamage {
  private static final int FLIPPED_BIT_COUNT = 16;

  private DiskDamage() {}

  static void copyDirectory(Path source, Path target) throws IOException {
    for (Path file : listFiles(source).toList()) {
      Path copy = target.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      try {
        Files.copy(file, copy);
      } catch (NoSuchFileException _) {
        // The node has deleted the file.
      }
    }
  }

  /** Flips several bits, or truncates or deletes one file. */
  static void damageFiles(Path directory, FileDamage damage, SplittableRandom random)
      throws IOException {
    List<Path> files =
        listFiles(directory)
            .filter(file -> file.toFile().length() > 0 && !file.toString().endsWith(".so"))
            .toList();
    int count = damage == FileDamage.FLIPPED_BIT ? FLIPPED_BIT_COUNT : 1;
    for (int index = 0; index < count && !files.isEmpty(); index++) {
      damage.damageFile(files.get(random.nextInt(files.size())), random);
    }
  }

  /** Returns false if {@code directory} has no cached block. */
  static boolean damageBlocks(Path directory, SplittableRandom random) throws IOException {
    List<Path> files =
        listFiles(directory).filter(file -> file.toString().contains("/BLOCK-")).toList();
    for (Path file : files) {
      FileDamage.FLIPPED_BIT.damageFile(file, random);
    }
    return !files.isEmpty();
  }

  /** Unlike {@link Files#walk}, tolerates concurrent deletions. */
  private static Stream<Path> listFiles(Path path) {
    String[] names = path.toFile().list();
    return names == null
        ? Stream.of(path)
        : Stream.of(names).sorted().map(path::resolve).flatMap(DiskDamage::listFiles);
  }
}
