package io.fenceline.store.disk;

import java.nio.file.Path;

/** What the readers and writers of one directory of packs share. */
record PackDirectory(
    Path path, BlobIndex index, SyncScheduler syncScheduler, PackDeleter deleter) {}
