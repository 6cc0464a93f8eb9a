package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.FileKeys;
import io.fenceline.ingest.table.PartitionDirectories;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a file within a dataset. Its name counts only where it supplies the key, the known
 * time or a partition column. Among revisions, equal content with another {@code --known-at} is
 * another vintage. Each method waits until the file has arrived.
 */
record FileIds(Upload upload, ReadOptions options) {
  ContentHash computeId(boolean isRevision) {
    return computeId(
        isRevision ? options.knownAt() : null,
        options.knownTimeFromFilename() != null,
        options.keyFromFilename());
  }

  /** Lists the ids that the same delivery has under other flags for its key, times or repeats. */
  List<ContentHash> listPossibleIds() {
    if (options.knownTimeFromFilename() != null) {
      return List.of(computeId(false));
    }
    return options.knownAt() != null
        ? List.of(computeId(true), computeId(false))
        : List.of(
            computeId(null, false, false),
            computeId(null, false, true),
            computeId(null, true, false));
  }

  /** Returns the id that the file has as a revision with {@code --known-at knownAt}. */
  ContentHash computeVintageId(String knownAt, boolean hasFileKey) {
    return computeId(knownAt, false, hasFileKey);
  }

  private ContentHash computeId(@Nullable String knownAt, boolean hasFileTime, boolean hasFileKey) {
    ContentHash contentHash = Futures.await(upload.contentHash());
    String name = upload.file().name();
    Map<String, String> partitionValues = PartitionDirectories.selectValues(name, options);
    if (!partitionValues.isEmpty()) {
      contentHash = ContentHash.of(contentHash + Codec.toJson(new TreeMap<>(partitionValues)));
    }
    if (knownAt != null) {
      contentHash = ContentHash.of(contentHash + "@" + knownAt);
    }
    if (hasFileTime) {
      return ContentHash.of(contentHash + "/" + ColumnMapping.removeDirectory(name));
    }
    return hasFileKey ? ContentHash.of(contentHash + FileKeys.getKey(name)) : contentHash;
  }
}
