package io.fenceline.store.disk;

import io.fenceline.core.disk.PacedDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Corrupts pack files as a failing disk would. */
public final class PackDamage {
  private PackDamage() {}

  /** Replaces each pack with a directory, so that reading it fails with an I/O error. */
  public static void makeUnreadable(Path directory) throws IOException {
    for (PackFile pack : PackFile.listPacks(directory)) {
      Files.delete(pack.path());
      Files.createDirectory(pack.path());
    }
  }

  /** Flips one bit at {@code offset} from the start of each copy of {@code content}. */
  public static void flipBit(Path directory, byte[] content, int offset) throws IOException {
    var disk = new PacedDisk(directory);
    for (PackFile pack : PackFile.listPacks(directory)) {
      for (PackRecord record : pack.scanRecords().records()) {
        if (Arrays.equals(record.readContent(disk), content)) {
          try (var file = new RandomAccessFile(pack.path().toFile(), "rw")) {
            file.seek(record.contentOffset() + offset);
            int value = file.read();
            file.seek(record.contentOffset() + offset);
            file.write(value ^ 1);
          }
        }
      }
    }
  }
}
