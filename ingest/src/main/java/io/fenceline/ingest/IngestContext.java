package io.fenceline.ingest;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.record.Schema;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.ingest.sort.Workspace;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.CatalogRequest;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RepeatRule;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a gateway's imports, feeds and compactions share. Thread-safe. */
public record IngestContext(
    NodeContext node,
    CatalogClient catalog,
    BlobClient blobs,
    LeaseKeeper leaseKeeper,
    Workspace workspace)
    implements AutoCloseable {

  public static IngestContext open(NodeContext node) {
    return new IngestContext(
        node,
        new CatalogClient(node),
        new BlobClient(node),
        new LeaseKeeper(node.getGroupClient()),
        new Workspace(node.getDataDirectory().resolve("ingest")));
  }

  public Optional<DatasetInfo> findDataset(String name) {
    return catalog.find(new CatalogQuery.GetDataset(name));
  }

  /** Returns a dataset's value columns, or none if it does not exist. */
  public Schema getSchema(String datasetName) {
    return findDataset(datasetName).map(DatasetInfo::schema).orElse(Schema.of());
  }

  /** Returns what the repeats of a producer, or else of its dataset, are, if that was stated. */
  public @Nullable Repeats findRepeats(String datasetName, @Nullable String producerId) {
    RepeatRule rule = catalog.call(new CatalogQuery.GetRepeatRule(datasetName, producerId));
    return rule == RepeatRule.UNSTATED ? null : Repeats.valueOf(rule.name());
  }

  public static @Nullable RepeatRule toRepeatRule(@Nullable Repeats repeats) {
    return repeats == null ? null : RepeatRule.valueOf(repeats.name());
  }

  /**
   * Sends a command that undoes nothing, and so must not be refused because a later request
   * overtook its own.
   */
  public <R> R callUnfenced(CatalogRequest<R> command) {
    return node.getGroupClient().call(command);
  }

  /** Loads all versions, with both their times. */
  public Segment loadSegment(SegmentRef segment) {
    return Segment.open(blobs.read(segment.blob()), segment.statistics().toCompleteView());
  }

  /** Needs no bucket if a store has kept the segment's record index. */
  public RecordIndex loadRecordIndex(SegmentRef segment) {
    return blobs
        .findRecordIndex(segment)
        .orElseGet(() -> RecordIndex.of(loadSegment(segment), segment.blob().byteCount()));
  }

  /** Tells whether this gateway, of those that are up, should do the work called {@code key}. */
  public boolean isAssigned(String key) {
    return Rendezvous.isAssignedGateway(node, key);
  }

  public void addToCounter(String name, long increment) {
    node.getMetrics().getCounter(name).add(increment);
  }

  @Override
  public void close() {
    leaseKeeper.close();
  }
}
