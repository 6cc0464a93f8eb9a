package io.fenceline.store.disk;

import java.nio.file.Path;

/** What all writers of one directory of packs share. */
record PackDirectory(Path path, BlobIndex index, SyncScheduler syncScheduler) {}
