package io.fenceline.client.datasets;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that seal and list snapshots. */
public final class SnapshotApi {
  /**
   * Seals {@code datasets} (default: the caller's own) up to {@code frontier} (default: each one's
   * greatest known time).
   */
  public record SealRequest(List<String> datasets, @Nullable Instant frontier) {}

  public record SnapshotId(ContentHash snapshotId) {}

  public record ListSnapshotsRequest(@Nullable Integer limit) {}

  public record SnapshotList(List<SnapshotSummary> snapshots) {}

  public static final Endpoint<SealRequest, SnapshotSummary> SEAL_SNAPSHOT =
      Endpoint.post(
          "/v1/snapshots",
          Permission.IMPORT,
          "Seal a snapshot",
          SealRequest.class,
          SnapshotSummary.class);

  public static final Endpoint<ListSnapshotsRequest, SnapshotList> LIST_SNAPSHOTS =
      Endpoint.get(
          "/v1/snapshots",
          Permission.READ,
          "List snapshots, newest first",
          ListSnapshotsRequest.class,
          SnapshotList.class);

  public static final Endpoint<SnapshotId, SnapshotSummary> GET_SNAPSHOT =
      Endpoint.get(
          "/v1/snapshots/{snapshot_id}",
          Permission.READ,
          "Get a snapshot",
          SnapshotId.class,
          SnapshotSummary.class);

  private SnapshotApi() {}
}
