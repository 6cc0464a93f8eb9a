package io.fenceline.cluster.catalog;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RequestFence;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.catalog.CatalogCommand.AcquireCatalogLease;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogQuery.GetEntry;
import io.fenceline.protocol.catalog.CatalogQuery.ListEntries;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.ImportedFile;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.SegmentFilter;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The blocking client of the catalog. See each request's record for its rules. Thread-safe. */
public final class CatalogClient {

  private static final Duration FRONTIER_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;

  public CatalogClient(NodeContext context) {
    this.context = context;
  }

  /** Returns a producer's lease with {@code fenceToken}. Its holder is no particular node. */
  public static Lease getProducerLease(String datasetName, String producerId, long fenceToken) {
    String resource = "producer/" + datasetName + "/" + producerId;
    return new Lease(GroupId.CATALOG, resource, new NodeId("producer"), fenceToken);
  }

  /** Sends any {@link CatalogCommand} or {@link CatalogQuery}. */
  public <R> R call(CatalogRequest<R> request) {
    return RequestFence.callGroup(context.getGroupClient(), request);
  }

  /** Sends a request that no fence orders, without blocking. */
  public <R> CompletableFuture<R> send(CatalogRequest<R> request) {
    return context.getGroupClient().send(request);
  }

  /** Sends a request, and maps {@code NOT_FOUND} to an empty result. */
  public <R> Optional<R> find(CatalogRequest<R> request) {
    try {
      return Optional.of(call(request));
    } catch (FencelineException e) {
      if (e.getErrorCode() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Acquires the lease of a new import. Any number of imports can run at once. */
  public Lease acquireImportLease() {
    return acquireLease("import/" + UUID.randomUUID());
  }

  /** Acquires a dataset's only compaction lease, or fails with {@code LEASE_HELD}. */
  public Lease acquireCompactionLease(String datasetName) {
    return acquireLease("compaction/" + datasetName);
  }

  /** Returns all current segments of a generation. A long feed has millions. */
  public Manifest getManifest(ContentHash datasetId) {
    return getManifest(datasetId, SegmentFilter.ALL);
  }

  public Manifest getManifest(ContentHash datasetId, SegmentFilter filter) {
    return createManifestReader(datasetId, filter, Integer.MAX_VALUE).readManifest();
  }

  /**
   * Returns a generation with a frontier of at least {@code minFrontier}.
   *
   * @throws FencelineException {@code BEYOND_FRONTIER}
   */
  public DatasetInfo getSealedDataset(ContentHash datasetId, long minFrontier) {
    DatasetInfo dataset =
        createManifestReader(datasetId, SegmentFilter.NONE, 0)
            .pollManifest(minFrontier, false, FRONTIER_TIMEOUT)
            .dataset();
    dataset.checkFrontier(minFrontier);
    return dataset;
  }

  public ManifestReader createManifestReader(
      ContentHash datasetId, SegmentFilter filter, int maxSegmentCount) {
    return new ManifestReader(this::call, datasetId, filter, maxSegmentCount);
  }

  /**
   * Waits as {@link ReadManifest} describes, and returns all segments from {@code fromOrdinal}. To
   * follow a dataset, pass each reply's row count as the next {@code fromOrdinal}.
   */
  public Manifest tailManifest(
      ContentHash datasetId,
      long fromOrdinal,
      long minFrontier,
      boolean wakesOnAppend,
      Duration timeout) {
    return createManifestReader(
            datasetId,
            SegmentFilter.ALL.withOrdinals(fromOrdinal, Long.MAX_VALUE),
            Integer.MAX_VALUE)
        .pollManifest(minFrontier, wakesOnAppend, timeout);
  }

  public Optional<RegistryEntry> findEntry(String namespace, String key) {
    return find(new GetEntry(namespace, key));
  }

  public List<RegistryEntry> listEntries(String namespace, String keyPrefix) {
    List<RegistryEntry> page = call(new ListEntries(namespace, keyPrefix, null));
    List<RegistryEntry> entries = new ArrayList<>(page);
    while (ListEntries.isFullPage(page)) {
      page = call(new ListEntries(namespace, keyPrefix, page.getLast().key()));
      entries.addAll(page);
    }
    return entries;
  }

  /** Writes an entry, or fails with {@code SEQUENCE_CONFLICT} if it has another version. */
  public RegistryEntry putEntry(String namespace, String key, byte[] value, long expectedVersion) {
    return call(new PutEntry(namespace, key, value, expectedVersion, createRequestId()));
  }

  /**
   * Returns those of {@code fileIds} that a dataset has. The files of one import share their
   * details.
   */
  public List<ImportedFile> findImportedFiles(String datasetName, List<ContentHash> fileIds) {
    Map<ImportDetails, ImportDetails> distinctDetails = new HashMap<>();
    return fileIds.stream()
        .gather(Gatherers.windowFixed(CatalogQuery.FindImportedFiles.MAX_FILE_COUNT))
        .flatMap(page -> call(new CatalogQuery.FindImportedFiles(datasetName, page)).stream())
        .map(file ->
            file.details() == null
                ? file
                : new ImportedFile(
                    file.fileId(),
                    distinctDetails.computeIfAbsent(file.details(), details -> details),
                    file.datasetRule()))
        .toList();
  }

  /** Reads a dataset's files lazily, a page at a time. They have no {@code datasetRule}. */
  public Stream<ImportedFile> streamImportedFiles(String datasetName) {
    return Stream.iterate(
            call(new CatalogQuery.ListImportedFiles(datasetName, null)),
            page -> !page.isEmpty(),
            page -> call(new CatalogQuery.ListImportedFiles(datasetName, page.getLast().fileId())))
        .flatMap(List::stream);
  }

  private Lease acquireLease(String resource) {
    return call(new AcquireCatalogLease(resource, context.getNodeId()));
  }

  public static long createRequestId() {
    return ThreadLocalRandom.current().nextLong();
  }
}
