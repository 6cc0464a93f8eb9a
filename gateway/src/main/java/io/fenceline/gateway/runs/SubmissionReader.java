package io.fenceline.gateway.runs;

import io.fenceline.cluster.RequestFence;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.protocol.catalog.ReadSubmissionState;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.RequestToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads the seals, the access rules and the fence of a submission at once. Thread-safe. */
final class SubmissionReader {
  private final ClusterClients cluster;
  private final SealReader sealReader;
  private volatile long lastLogTime;

  private record Reading(ReadSubmissionState.Reply reply, RequestToken token) {}

  SubmissionReader(ClusterClients cluster, SealReader sealReader) {
    this.cluster = cluster;
    this.sealReader = sealReader;
  }

  /** Starts the read for {@code call}, without blocking. */
  State startRead(HttpCall call, @Nullable ContentHash snapshotId) {
    var request = new ReadSubmissionState(snapshotId, !call.getPrincipal().isAdmin());
    long arrivalNanos = call.getArrivalNanos();
    CompletableFuture<ReadSubmissionState.Reply> sent =
        cluster.node().isAtLeast(FeatureLevel.RELEASE_0_7)
            ? cluster.catalog().send(request)
            : sendSeparateQueries(request);
    return new State(
        call,
        sent.thenApply(reply -> {
          lastLogTime = reply.fence().logTime();
          return new Reading(reply, RequestFence.createToken(reply.fence(), arrivalNanos));
        }));
  }

  /** Returns the catalog's log time in the last reply to any submission. */
  long getLastLogTime() {
    return lastLogTime;
  }

  /** Sends the queries that release 0.6.0 answers. */
  private CompletableFuture<ReadSubmissionState.Reply> sendSeparateQueries(
      ReadSubmissionState request) {
    CatalogClient catalog = cluster.catalog();
    var seals = catalog.send(new CatalogQuery.ListSeals());
    CompletableFuture<? extends @Nullable Snapshot> snapshot =
        request.snapshotId() == null
            ? CompletableFuture.<@Nullable Snapshot>completedFuture(null)
            : catalog.send(new CatalogQuery.GetSnapshot(request.snapshotId()));
    CompletableFuture<List<DatasetAccess>> access =
        request.includesAccess()
            ? catalog.send(new CatalogQuery.ListAccess(true))
            : CompletableFuture.completedFuture(List.of());
    var fence = catalog.send(new ReadRequestFence(List.of()));
    return CompletableFuture.allOf(seals, snapshot, access, fence)
        .thenApply(_ ->
            new ReadSubmissionState.Reply(
                seals.join(), snapshot.join(), access.join(), fence.join()));
  }

  /** One request's view of the catalog. Each method waits for the read. Thread-safe. */
  final class State {
    private final HttpCall call;
    private final Future<Reading> reading;

    private State(HttpCall call, Future<Reading> reading) {
      this.call = call;
      this.reading = reading;
    }

    SealedInputs createSealedInputs() {
      ReadSubmissionState.Reply reply = Futures.await(reading).reply();
      return sealReader.createInputs(reply.seals(), reply.snapshot());
    }

    /** Throws if the request's user may not read the dataset {@code name}. */
    void checkReader(String name) {
      Futures.await(reading).reply().privateDatasets().stream()
          .filter(access -> access.name().equals(name))
          .forEach(access -> access.checkReader(call.getPrincipal().name()));
    }

    RequestFence openFence(List<String> targets) {
      return RequestFence.openUnrecorded(
          cluster.node().getGroupClient(),
          call::checkConnection,
          call.getArrivalNanos(),
          targets,
          Futures.await(reading).token());
    }
  }
}
