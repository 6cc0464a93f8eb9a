package io.fenceline.core;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Distinguishes a machine from one that was created from an image of its disks. */
public final class MachineIds {
  /** The id of systemd, and that of cloud-init, which also changes if a clone keeps the first. */
  private static final List<Path> ID_FILES =
      List.of(Path.of("/etc/machine-id"), Path.of("/var/lib/cloud/data/instance-id"));

  private MachineIds() {}

  /** Returns a hash of this machine's ids. All machines without an id have the same one. */
  public static String readLocalId() throws IOException {
    var ids = new ByteArrayOutputStream();
    for (Path file : ID_FILES) {
      if (Files.isRegularFile(file) && Files.isReadable(file)) {
        Files.copy(file, ids);
      }
    }
    return ContentHash.of(ids.toByteArray()).toString();
  }
}
