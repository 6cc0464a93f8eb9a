package io.fenceline.store.disk;

import java.io.Closeable;
import java.io.IOException;

/** A writer's packs that can still grow. Closing seals them all, and a later write starts one. */
interface OpenPacks extends Closeable {
  /** Ends the appends to {@code pack}, if it is open. */
  void sealPack(PackFile pack) throws IOException;
}
