package io.fenceline.benchmarks.gate;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.ClusterSecret;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A live run whose commits carry three signed receipts, but for which nothing is computed or
 * stored.
 */
final class CommitStream {
  private static final int BLOB_BYTE_COUNT = 10_000;
  private static final List<NodeId> STORE_IDS =
      Stream.of("store-a", "store-b", "store-c").map(NodeId::new).toList();

  private final NodeContext context;
  private final RunId runId;
  private final Lease lease;
  private long cursor;

  CommitStream(NodeContext context, LeasedStream stream) {
    this.context = context;
    runId = stream.runId();
    lease = stream.lease();
  }

  void commitWindow() {
    BlobId blobId = lease.getBlobId(cursor);
    ContentHash contentHash = hashWindow(cursor);
    ClusterSecret secret = context.getCredentials().secret();
    List<Receipt> receipts =
        STORE_IDS.stream()
            .map(storeId ->
                Receipt.sign(
                    secret, storeId, storeId.name(), 0, blobId, contentHash, BLOB_BYTE_COUNT))
            .toList();
    var part =
        new OutputPart(
            new WindowRange(cursor, cursor + 1),
            new StagedBlob(blobId, contentHash, BLOB_BYTE_COUNT, receipts),
            new InputState(hashWindow(-cursor - 1), List.of()));
    context.getGroupClient().call(new CommitOutput(lease, List.of(part)));
    cursor++;
  }

  /** Checks the gate's cursor, and the hashes of a sample of the windows. */
  void verifyPublications() {
    var gate = new GateClient(context);
    long start = ThreadLocalRandom.current().nextLong(cursor);
    RunPage page = gate.readRun(runId, WindowRange.startingAt(start), 20, Duration.ZERO);
    List<ContentHash> expectedHashes =
        LongStream.range(start, Math.min(cursor, start + 20)).mapToObj(this::hashWindow).toList();
    List<ContentHash> hashes =
        page.publications().stream().map(publication -> publication.blob().contentHash()).toList();
    if (page.cursor() != cursor || !hashes.equals(expectedHashes)) {
      throw new IllegalStateException(
          "Run %s committed %d windows, but the gate returned %s".formatted(runId, cursor, page));
    }
  }

  private ContentHash hashWindow(long windowIndex) {
    return ContentHash.of(runId + "/" + windowIndex);
  }
}
