package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Keeps the leader's most recent large replies. Each worker reads a dataset's manifest for its
 * first task, and decoding it for a thousand would hold the group's lock for many seconds. Guarded
 * by that lock.
 */
final class ManifestReplies {
  static final int MIN_LARGE_SEGMENT_COUNT = 64;

  private static final int MAX_REPLY_COUNT = 16;

  /** A generation's segments change only with its row count or its compaction count. */
  private record ReplyKey(ReadManifest request, long rowCount, long compactionCount) {}

  private final SequencedMap<ReplyKey, Manifest> replies = new LinkedHashMap<>();

  Manifest readManifest(CatalogMachine machine, ReadManifest request) {
    ContentHash generationId =
        machine.getDatasetTable().findStatedGenerationId(request.datasetId()).orElse(null);
    if (generationId != null) {
      machine.getHoldUpgrade().checkCompletion();
      return readManifest(machine, request.withDatasetId(generationId)).toStatedView();
    }
    Dataset dataset = machine.getDatasetTable().getGeneration(request.datasetId());
    var key = new ReplyKey(request.withoutWait(), dataset.getRowCount(), dataset.compactionCount());
    Manifest cached = replies.remove(key);
    // The rest of a manifest, such as the frontier, must be current.
    Manifest manifest =
        cached == null
            ? machine.readManifest(request)
            : machine
                .createEmptyManifest(dataset)
                .withSegments(cached.segments(), cached.startOrdinal(), cached.endOrdinal());
    if (manifest.segments().size() >= MIN_LARGE_SEGMENT_COUNT) {
      replies.put(key, manifest);
      if (replies.size() > MAX_REPLY_COUNT) {
        replies.pollFirstEntry();
      }
    }
    return manifest;
  }
}
