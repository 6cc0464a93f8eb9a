package io.fenceline.gateway.status;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.Times;
import io.fenceline.protocol.tier.OwnerChange;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The object store's part of the cluster's status. */
final class TierStatus {
  /** A shorter series of failed moves needs no operator. */
  private static final long MIN_FAILING_SECONDS = 60;

  private TierStatus() {}

  /** Returns null unless every group has answered. */
  static ClusterStatus.@Nullable ObjectStore sumStates(List<Optional<TierState>> states) {
    if (states.isEmpty() || states.contains(Optional.<TierState>empty())) {
      return null;
    }
    TierState total = TierState.EMPTY;
    for (TierState state : states.stream().flatMap(Optional::stream).toList()) {
      total = total.addCounts(state.objectCount(), state.objectByteCount(), state.blobByteCount());
    }
    return new ClusterStatus.ObjectStore(
        total.objectCount(), total.objectByteCount(), total.blobByteCount());
  }

  /** Returns one warning for all groups. A supersession takes precedence over a takeover. */
  static Optional<String> findOwnerWarning(List<OwnerChange> changes) {
    return changes.stream()
        .max(
            Comparator.comparing(OwnerChange::isSuperseded)
                .thenComparingLong(OwnerChange::bucketTime))
        .map(change ->
            (change.isSuperseded()
                    ? "The bucket's owner has changed: a copy of this cluster used it at %s, and deletes objects of this one if it has --delete-after. If this one is the original, stop the copy and run `cluster reclaim-bucket` now"
                    : "The bucket's owner has changed: this cluster took it over at %s. If another copy is the original, run `cluster reclaim-bucket` there. This warning ends after --delete-after, or after 7 days without it")
                .formatted(Times.format(change.bucketTime())));
  }

  /** Returns the warnings of a cluster that has an object store. */
  static List<String> listWarnings(List<ClusterStatus.Node> nodes) {
    List<String> warnings = new ArrayList<>();
    for (ClusterStatus.Node node : nodes) {
      Map<String, Long> metrics = node.metrics();
      if (node.role() != ClusterStatus.Role.STORE || node.state() == ClusterStatus.State.DOWN) {
        continue;
      }
      if (!TierMetrics.hasBucket(metrics)) {
        warnings.add(
            "Store %s has no object store, unlike others; give it object-store.json and restart it"
                .formatted(node.id()));
      }
      long failingSeconds = metrics.getOrDefault(TierMetrics.FAILING_SECONDS, 0L);
      if (failingSeconds >= MIN_FAILING_SECONDS) {
        warnings.add(
            "Store %s has failed to move blobs to the object store for %d s; its log has the cause"
                .formatted(node.id(), failingSeconds));
      }
      if (metrics.getOrDefault(TierMetrics.CORRUPT_BLOB_COUNT, 0L) > 0) {
        warnings.add(
            "Store %s has found objects missing or corrupt; its log names them"
                .formatted(node.id()));
      }
    }
    return warnings;
  }
}
