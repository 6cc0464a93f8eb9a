package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The interval map from (flow, window) to publication, keyed by each interval's end.
 *
 * <p>Invariant: a window is published at most once. Its entry is replaced only by a roll-up with
 * the same content, and is never removed. The heap holds none of it.
 */
final class PublicationIndex {
  private record PublishedWindows(List<WindowRange> ranges) {}

  private final RecordStore records;

  PublicationIndex(RecordStore records) {
    this.records = records;
  }

  WindowSet loadPublishedWindows(ContentHash flowId) {
    return WindowSet.of(
        records
            .find(GateKeys.PUBLISHED_WINDOWS.add(flowId), PublishedWindows.class)
            .map(PublishedWindows::ranges)
            .orElse(List.of()));
  }

  void savePublishedWindows(ActiveFlow flow) {
    if (!flow.publishedWindows().isEmpty()) {
      records.put(
          GateKeys.PUBLISHED_WINDOWS.add(flow.flowId()),
          new PublishedWindows(flow.publishedWindows().listRanges()));
    }
  }

  void insertPublication(ActiveFlow flow, Publication publication) {
    WindowSet publishedWindows = flow.publishedWindows();
    if (publishedWindows.countWindows(publication.windows()) != 0) {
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
