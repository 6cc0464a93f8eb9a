package io.fenceline.gateway.status;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.ByteSizes;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The free space of the stores that take writes, from their metrics. */
public record StoreSpace(List<Store> stores, ClusterConfig config) {
  private static final int MIN_FREE_PERCENT = 20;
  private static final int MAX_INDEX_PERCENT = 70;

  /** One store that is up and not draining. */
  public record Store(String failureDomain, long storedByteCount, long freeByteCount) {
    /** Returns nothing for a store that has not reported its metrics yet. */
    static Stream<Store> fromMetrics(String failureDomain, Map<String, Long> metrics) {
      return Stream.ofNullable(metrics.get("free_bytes"))
          .map(free -> new Store(failureDomain, metrics.getOrDefault("stored_bytes", 0L), free));
    }
  }

  /** Uses the stores' last heartbeats. */
  public static StoreSpace of(List<NodeStatus> nodes, ClusterConfig config) {
    return new StoreSpace(
        nodes.stream()
            .filter(status -> status.isUp() && !status.isDraining())
            .flatMap(status -> Store.fromMetrics(status.node().failureDomain(), status.metrics()))
            .toList(),
        config);
  }

  static StoreSpace ofDescribedNodes(List<ClusterStatus.Node> nodes, ClusterConfig config) {
    return new StoreSpace(
        nodes.stream()
            .filter(node -> node.state() == ClusterStatus.State.UP)
            .flatMap(node -> Store.fromMetrics(node.failureDomain(), node.metrics()))
            .toList(),
        config);
  }

  /** Warns of a store that is nearly full. */
  static Optional<String> findWarning(ClusterStatus.Node node) {
    return Store.fromMetrics(node.failureDomain(), node.metrics())
        .filter(store ->
            store.freeByteCount() * 100.0
                <= MIN_FREE_PERCENT * (double) (store.storedByteCount() + store.freeByteCount()))
        .map(store ->
            "Store %s has only %s free, of which imports and batch runs may use %s; free space or add a store"
                .formatted(
                    node.id(),
                    ByteSizes.format(store.freeByteCount()),
                    ByteSizes.format(
                        SpacePriority.BULK.getUsableByteCount(
                            store.storedByteCount(), store.freeByteCount()))))
        .findAny();
  }

  /** Warns of a store whose heap can index few more blobs. */
  static Optional<String> findIndexWarning(ClusterStatus.Node node) {
    return Optional.ofNullable(node.metrics().get("index_used_percent"))
        .filter(percent -> percent >= MAX_INDEX_PERCENT)
        .map(percent ->
            "The index of store %s is %d%% full, and imports and batch runs stop at 90%%; raise -Xmx in FENCELINE_STORE_JAVA_OPTIONS or add a store"
                .formatted(node.id(), percent));
  }

  /** Tells whether enough stores have reported for a write to succeed at all. */
  public boolean isKnown() {
    return stores.stream().map(Store::failureDomain).distinct().count() >= config.getMinCopyCount();
  }

  /** Returns the size of the data that still fits with all its copies. */
  public long getUsableByteCount(SpacePriority priority) {
    return getUsableByteCount(priority, config.copyCount());
  }

  /** Each of the {@code copyCount} copies of a blob needs a failure domain of its own. */
  long getUsableByteCount(SpacePriority priority, int copyCount) {
    List<Long> byteCounts = listDomainByteCounts(priority);
    int reachableCount = Math.min(copyCount, byteCounts.size());
    // Whatever the largest domains hold, the others must hold the remaining copies.
    return IntStream.range(0, reachableCount)
        .mapToLong(largestCount ->
            byteCounts.stream().skip(largestCount).mapToLong(Long::longValue).sum()
                / (reachableCount - largestCount))
        .min()
        .orElse(0);
  }

  /** Returns the size of the data that fits if writes leave out the full failure domains. */
  public long getWritableByteCount(SpacePriority priority) {
    return Math.max(
        getUsableByteCount(priority),
        listDomainByteCounts(priority).stream()
            .skip(config.getMinCopyCount() - 1)
            .findFirst()
            .orElse(0L));
  }

  /** Lists the usable bytes of each failure domain, in descending order. */
  private List<Long> listDomainByteCounts(SpacePriority priority) {
    return stores.stream()
        .collect(
            Collectors.groupingBy(
                Store::failureDomain,
                Collectors.summingLong(store ->
                    priority.getUsableByteCount(store.storedByteCount(), store.freeByteCount()))))
        .values()
        .stream()
        .sorted(Comparator.reverseOrder())
        .toList();
  }
}
