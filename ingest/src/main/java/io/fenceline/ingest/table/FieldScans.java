package io.fenceline.ingest.table;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The field names of one file of JSON Lines, which take a pass over it to find. Thread-safe. */
public final class FieldScans {
  /** The options on which a scan depends. */
  record Key(Charset charset, Set<String> expandedPaths) {}

  /** {@code objectNames} are the fields that hold objects. */
  record Fields(List<String> names, Set<String> objectNames) {}

  final Map<Key, Fields> fieldsByKey = new ConcurrentHashMap<>();
}
