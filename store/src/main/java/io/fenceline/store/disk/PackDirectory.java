package io.fenceline.store.disk;

import io.fenceline.core.disk.PacedDisk;
import java.nio.file.Path;

/** What the readers and writers of one directory of packs share. */
record PackDirectory(
    PacedDisk disk,
    BlobIndex index,
    SettledPacks settledPacks,
    StallTimer stallTimer,
    PackDeleter deleter) {
  Path getPath() {
    return disk.getDirectory();
  }
}
