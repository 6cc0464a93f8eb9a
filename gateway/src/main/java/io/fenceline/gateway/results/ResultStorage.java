package io.fenceline.gateway.results;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.runs.ResultRestorer;
import io.fenceline.protocol.gate.Publication;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The gate's publications and the stores' blobs. */
interface ResultStorage {
  /** Lists publications, of which none is evicted. */
  Stream<Publication> streamPublications(ContentHash flowId, WindowRange windows);

  /** See {@link ResultRestorer#restorePublications}. */
  default Stream<Publication> restorePublications(
      ContentHash flowId, Stream<Publication> publications) {
    return publications;
  }

  /** Returns this storage with a listener that runs about every second during restorations. */
  default ResultStorage withWaitListener(Runnable listener) {
    return this;
  }

  List<byte[]> readBlobs(List<BlobRef> blobs);

  /** Reads windows that live subscribers wait for. */
  default List<byte[]> readLiveBlobs(List<BlobRef> blobs) {
    return readBlobs(blobs);
  }

  byte[] readRanges(BlobRef blob, List<ByteRange> ranges, Predicate<byte[]> verifier);

  /** The storage of a running cluster. */
  record Cluster(ClusterClients cluster, Runnable waitListener) implements ResultStorage {
    Cluster(ClusterClients cluster) {
      this(cluster, () -> {});
    }

    @Override
    public ResultStorage withWaitListener(Runnable listener) {
      return new Cluster(cluster, listener);
    }

    @Override
    public Stream<Publication> streamPublications(ContentHash flowId, WindowRange windows) {
      return restorePublications(flowId, cluster.gate().streamPublications(flowId, windows));
    }

    @Override
    public Stream<Publication> restorePublications(
        ContentHash flowId, Stream<Publication> publications) {
      return new ResultRestorer(cluster).restorePublications(flowId, publications, waitListener);
    }

    @Override
    public List<byte[]> readBlobs(List<BlobRef> blobs) {
      return blobs.size() == 1
          ? List.of(cluster.blobs().read(blobs.getFirst()))
          : cluster.blobs().readAll(blobs);
    }

    @Override
    public List<byte[]> readLiveBlobs(List<BlobRef> blobs) {
      return cluster.blobs().readLiveBlobs(blobs);
    }

    @Override
    public byte[] readRanges(BlobRef blob, List<ByteRange> ranges, Predicate<byte[]> verifier) {
      return cluster.blobs().readRanges(blob, ranges, verifier);
    }
  }
}
