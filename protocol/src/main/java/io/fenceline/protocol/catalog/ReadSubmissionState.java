package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads at one instant what every submission needs from the catalog. Part of feature level 0.7.
 *
 * @param snapshotId fails with {@code NOT_FOUND} if it is unknown
 */
public record ReadSubmissionState(@Nullable ContentHash snapshotId, boolean includesAccess)
    implements CatalogRequest<ReadSubmissionState.Reply> {
  /**
   * The replies of {@link CatalogQuery.ListSeals}, {@link CatalogQuery.GetSnapshot}, {@link
   * CatalogQuery.ListAccess} and a {@link ReadRequestFence} without targets.
   *
   * @param snapshot null if the request names none
   * @param privateDatasets empty unless the request has {@code includesAccess}
   */
  public record Reply(
      List<DatasetSeal> seals,
      @Nullable Snapshot snapshot,
      List<DatasetAccess> privateDatasets,
      ReadRequestFence.Reply fence) {}
}
