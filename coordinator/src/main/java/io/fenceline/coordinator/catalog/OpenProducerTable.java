package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.catalog.ProducerTable.Activity;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The last activity of each open producer. A dataset's records are indexed by time on the heap from
 * their first use on, so that no append, lease or manifest scans them. Confined to its machine.
 */
final class OpenProducerTable {
  private static final class ActivityIndex {
    final Map<String, Activity> byProducerId = new HashMap<>();
    final NavigableSet<Activity> newestFirst =
        new TreeSet<>(
            Comparator.comparingLong(Activity::time)
                .reversed()
                .thenComparing(Activity::producerId));

    void putActivity(Activity activity) {
      removeActivity(activity.producerId());
      byProducerId.put(activity.producerId(), activity);
      newestFirst.add(activity);
    }

    void removeActivity(String producerId) {
      Activity previous = byProducerId.remove(producerId);
      if (previous != null) {
        newestFirst.remove(previous);
      }
    }
  }

  private final RecordStore records;
  private final Map<String, ActivityIndex> indexesByDataset = new HashMap<>();

  OpenProducerTable(RecordStore records) {
    this.records = records;
  }

  void putActivity(String datasetName, Activity activity) {
    getIndex(datasetName).putActivity(activity);
    records.put(createPrefix(datasetName).add(activity.producerId()), activity);
  }

  void removeProducer(String datasetName, String producerId) {
    getIndex(datasetName).removeActivity(producerId);
    records.delete(createPrefix(datasetName).add(producerId));
  }

  /** Removes the producers whose last activity is at or before {@code maxTime}. */
  void removeInactiveProducers(String datasetName, long maxTime) {
    NavigableSet<Activity> activities = getIndex(datasetName).newestFirst;
    while (!activities.isEmpty() && activities.last().time() <= maxTime) {
      removeProducer(datasetName, activities.last().producerId());
    }
  }

  /** Lists the producers last active in ({@code afterTime}, {@code maxTime}], newest first. */
  List<String> listInactiveProducerIds(
      String datasetName, long afterTime, long maxTime, int maxCount) {
    return getIndex(datasetName).newestFirst.tailSet(new Activity("", maxTime)).stream()
        .limit(maxCount)
        .takeWhile(activity -> activity.time() > afterTime)
        .map(Activity::producerId)
        .toList();
  }

  /** Lists all open producers of the dataset, in key order. */
  List<String> listProducerIds(String datasetName) {
    return records.listPrefix(createPrefix(datasetName), Activity.class).stream()
        .map(Activity::producerId)
        .toList();
  }

  private ActivityIndex getIndex(String datasetName) {
    return indexesByDataset.computeIfAbsent(datasetName, this::loadIndex);
  }

  private ActivityIndex loadIndex(String datasetName) {
    var index = new ActivityIndex();
    records.scanPrefix(createPrefix(datasetName), Activity.class, index::putActivity);
    return index;
  }

  private static Key createPrefix(String datasetName) {
    return CatalogKeys.OPEN_PRODUCERS.add(datasetName);
  }
}
