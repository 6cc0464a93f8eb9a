package io.fenceline.store.tier;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import java.util.ArrayList;
import java.util.List;

/** Takes a superseded cluster's objects back from its copy. It needs no running store. */
public final class BucketReclaimer {
  private BucketReclaimer() {}

  /**
   * What was taken back.
   *
   * @param groupIds the groups that were superseded
   * @param missingObjectCount their committed objects that the bucket lacks
   */
  public record Result(List<GroupId> groupIds, long missingObjectCount) {}

  /** Changes nothing if objects are missing, unless {@code acceptsDataLoss} is true. */
  public static Result reclaimBucket(
      NodeContext context, TierSettings settings, boolean acceptsDataLoss) {
    try (var bucket = new Bucket(settings, context.getMetrics())) {
      List<GroupId> groupIds = new ArrayList<>();
      List<Runnable> takeovers = new ArrayList<>();
      long missingObjectCount = 0;
      for (GroupId groupId : context.getConfig().listGroupIds()) {
        var ownership = new BucketOwnership(context.getGroupClient(), groupId, bucket, () -> {});
        if (ownership.isSuperseded()) {
          ObjectInventory inventory = ownership.listObjects();
          missingObjectCount += inventory.missingObjectCount();
          groupIds.add(groupId);
          takeovers.add(() -> ownership.reclaimMarker(inventory));
        }
      }
      if (missingObjectCount > 0 && !acceptsDataLoss) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE,
            "%s lacks %d of this cluster's objects, so nothing was changed. Put them back from the bucket's old versions, restore a backup, or repeat with --accept-data-loss"
                .formatted(settings.url(), missingObjectCount));
      }
      takeovers.forEach(Runnable::run);
      return new Result(groupIds, missingObjectCount);
    }
  }
}
