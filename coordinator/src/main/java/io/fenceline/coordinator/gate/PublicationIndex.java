package io.fenceline.coordinator.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The interval map from (flow, window) to publication, keyed by each interval's end.
 *
 * <p>Invariant: a window is published at most once. Its entry is replaced only by a roll-up, an
 * eviction or a restoration with the same content, and is never removed. The heap holds none of it.
 */
final class PublicationIndex {
  private record PublishedWindows(
      List<WindowRange> ranges, @Nullable List<WindowRange> evictedRanges) {}

  private final RecordStore records;

  PublicationIndex(RecordStore records) {
    this.records = records;
  }

  /** Returns the flow's windows, without runs. */
  ActiveFlow loadFlow(ContentHash flowId) {
    Optional<PublishedWindows> stored =
        records.find(GateKeys.PUBLISHED_WINDOWS.add(flowId), PublishedWindows.class);
    return new ActiveFlow(
        flowId,
        WindowSet.of(stored.map(PublishedWindows::ranges).orElse(List.of())),
        WindowSet.of(stored.map(PublishedWindows::evictedRanges).orElse(List.of())));
  }

  void savePublishedWindows(ActiveFlow flow) {
    WindowSet evicted = flow.evictedWindows();
    if (!flow.publishedWindows().isEmpty() || !evicted.isEmpty()) {
      records.put(
          GateKeys.PUBLISHED_WINDOWS.add(flow.flowId()),
          new PublishedWindows(
              flow.publishedWindows().listRanges(),
              evicted.isEmpty() ? null : evicted.listRanges()));
    }
  }

  /** Replaces {@code originals} by {@code evicted}. The caller retires their blobs. */
  void evictPublications(ActiveFlow flow, List<Publication> originals, Publication evicted) {
    replacePublications(flow.flowId(), originals, evicted);
    flow.publishedWindows().remove(evicted.windows());
    flow.evictedWindows().add(evicted.windows());
    savePublishedWindows(flow);
  }

  /**
   * Gives the evicted ones of {@code windows} a blob again. They keep their hashes and provenance.
   *
   * @param blobWindows all that {@code blob} holds
   * @return the number of publications that have got the blob
   */
  int restoreWindows(
      ActiveFlow flow,
      WindowRange windows,
      WindowRange blobWindows,
      BlobRef blob,
      ResultIndex.@Nullable Reference index,
      String owner) {
    List<Publication> publications = listPublications(flow.flowId(), windows, Integer.MAX_VALUE);
    for (Publication evicted : publications) {
      WindowRange restored = evicted.windows().intersect(windows);
      Publication.Eviction eviction = requireNonNull(evicted.eviction());
      evicted
          .windows()
          .subtract(restored)
          .forEach(rest -> records.put(createKey(flow.flowId(), rest.end()), evicted.clipTo(rest)));
      records.put(
          createKey(flow.flowId(), restored.end()),
          new Publication(
              restored,
              blob,
              null,
              evicted.provenanceBlob(),
              index,
              new Publication.Eviction(
                  eviction.sourceRunId(),
                  eviction.time(),
                  restored.equals(blobWindows) ? owner : null)));
      flow.evictedWindows().remove(restored);
      flow.publishedWindows().add(restored);
    }
    return publications.size();
  }

  void insertPublication(ActiveFlow flow, Publication publication) {
    WindowSet publishedWindows = flow.publishedWindows();
    if (publishedWindows.countWindows(publication.windows()) != 0
        || flow.evictedWindows().countWindows(publication.windows()) != 0) {
      throw new IllegalStateException(
          "Windows %s of flow %s are already published"
              .formatted(publication.windows(), flow.flowId()));
    }
    publishedWindows.add(publication.windows());
    records.put(createKey(flow.flowId(), publication.windows().end()), publication);
  }

  void replacePublications(ContentHash flowId, List<Publication> originals, Publication rollUp) {
    originals.forEach(original -> records.delete(createKey(flowId, original.windows().end())));
    records.put(createKey(flowId, rollUp.windows().end()), rollUp);
  }

  /** Returns the first publications that intersect {@code windows}, unclipped. */
  List<Publication> listPublications(ContentHash flowId, WindowRange windows, int maxCount) {
    if (windows.isEmpty()) {
      return List.of();
    }
    Key endKey = createKey(flowId, windows.end()).getPrefixEnd();
    List<Publication> publications =
        new ArrayList<>(
            records.listRange(
                createKey(flowId, windows.start() + 1), endKey, maxCount, Publication.class));
    if (publications.isEmpty()
        || (publications.size() < maxCount
            && publications.getLast().windows().end() < windows.end())) {
      records
          .listRange(endKey, GateKeys.PUBLICATIONS.add(flowId).getPrefixEnd(), 1, Publication.class)
          .stream()
          .filter(straddling -> straddling.windows().start() < windows.end())
          .forEach(publications::add);
    }
    return Collections.unmodifiableList(publications);
  }

  private static Key createKey(ContentHash flowId, long windowEnd) {
    return GateKeys.PUBLICATIONS.add(flowId).add(windowEnd);
  }
}
