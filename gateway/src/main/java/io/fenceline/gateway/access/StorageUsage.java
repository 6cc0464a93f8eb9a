package io.fenceline.gateway.access;

import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserApi;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts each user's stored bytes, for one copy, and enforces their quota. Thread-safe. */
public final class StorageUsage implements RouteGroup {
  private final ClusterClients cluster;
  private final Function<String, Quota> quotaFinder;

  public StorageUsage(ClusterClients cluster, Function<String, Quota> quotaFinder) {
    this.cluster = cluster;
    this.quotaFinder = quotaFinder;
  }

  public Quota getQuota(String user) {
    return quotaFinder.apply(user);
  }

  @Override
  public void registerRoutes(Router router) {
    new ByteReservations(this).registerRoutes(cluster.node().getRouter());
    router.add(UserApi.LIST_USAGE, (call, _) -> listUsage(call.getPrincipal()));
  }

  /** Returns the bytes that a user's quota still allows, without a query if they have none. */
  public long getRemainingByteCount(String user, Quota quota) {
    return quota.maxStoredBytes() == null
        ? Long.MAX_VALUE
        : Math.max(0, quota.maxStoredBytes() - countStoredBytes(user));
  }

  public long countStoredBytes(String user) {
    return countBytes(readUsage(), user);
  }

  /** Refuses an import that would take the dataset's owner, or its creator, over their quota. */
  public void checkImport(Principal importer, String dataset, long byteCount) {
    String owner = findOwner(importer, dataset);
    Quota quota = getOwnerQuota(importer, owner);
    long remainingByteCount = getRemainingByteCount(owner, quota);
    if (byteCount > remainingByteCount) {
      throw createQuotaError(
          "The import has " + ByteSizes.format(byteCount), owner, quota, remainingByteCount);
    }
  }

  /** Returns the part of the owner's quota that results leave to datasets, or null without one. */
  public @Nullable Long findDatasetByteLimit(Principal importer, String dataset) {
    String owner = findOwner(importer, dataset);
    Long maxStoredBytes = getOwnerQuota(importer, owner).maxStoredBytes();
    return maxStoredBytes == null
        ? null
        : maxStoredBytes
            - cluster.gate().getStatistics().resultBytesByOwner().getOrDefault(owner, 0L);
  }

  /** Returns the dataset's owner, or the importer if it does not exist yet. */
  public String findOwner(Principal importer, String dataset) {
    return cluster
        .catalog()
        .find(new CatalogQuery.GetAccess(dataset))
        .map(DatasetAccess::owner)
        .orElse(importer.name());
  }

  private Quota getOwnerQuota(Principal importer, String owner) {
    return owner.equals(importer.name()) ? importer.quota() : quotaFinder.apply(owner);
  }

  public static FencelineException createQuotaError(
      String cause, String user, Quota quota, long remainingByteCount) {
    return new FencelineException(
        ErrorCode.QUOTA_EXCEEDED,
        "%s, but user %s has %s left of max_stored_bytes=%d. An admin can raise it with `user update`"
            .formatted(cause, user, ByteSizes.format(remainingByteCount), quota.maxStoredBytes()));
  }

  private record Counts(Map<String, Long> datasetBytes, Map<String, Long> resultBytes) {}

  private Counts readUsage() {
    return new Counts(
        cluster.catalog().call(new CatalogQuery.CountBytesByOwner()).byteCountsByOwner(),
        cluster.gate().getStatistics().resultBytesByOwner());
  }

  private static long countBytes(Counts counts, String user) {
    return counts.datasetBytes().getOrDefault(user, 0L)
        + counts.resultBytes().getOrDefault(user, 0L);
  }

  private UserApi.UsageList listUsage(Principal caller) {
    Counts counts = readUsage();
    Set<String> names = new TreeSet<>(List.of(caller.name()));
    if (caller.isAdmin()) {
      names.addAll(counts.datasetBytes().keySet());
      names.addAll(counts.resultBytes().keySet());
    }
    return new UserApi.UsageList(
        names.stream()
            .map(name ->
                new UserApi.Usage(
                    name,
                    counts.datasetBytes().getOrDefault(name, 0L),
                    counts.resultBytes().getOrDefault(name, 0L),
                    quotaFinder.apply(name).maxStoredBytes()))
            .toList());
  }
}
