package io.fenceline.testing.faults.load;

import static io.fenceline.testing.faults.load.JsonFields.getLong;

import io.fenceline.testing.faults.history.Event.Append;
import io.fenceline.testing.faults.history.Event.ProducerOpen;
import io.fenceline.testing.faults.history.Version;
import io.fenceline.testing.faults.load.HttpApi.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * An exactly-once producer that follows docs/live.md. At times it repeats an acknowledged batch, or
 * opens a new session and then writes as the fenced one. Not thread-safe.
 */
final class Producer {
  private static final String STALE_TOKEN = "STALE_FENCE_TOKEN";

  private final DatasetClient dataset;
  private final String producerId;
  private final VersionGenerator generator;
  private final SplittableRandom random;
  private @Nullable ProducerOpen session;
  private long nextSequence;

  Producer(
      DatasetClient dataset,
      String producerId,
      VersionGenerator generator,
      SplittableRandom random) {
    this.dataset = dataset;
    this.producerId = producerId;
    this.generator = generator;
    this.random = random;
  }

  void appendNextBatch() {
    ProducerOpen lease = session;
    session = null;
    if (lease == null) {
      lease = startSession();
    } else if (random.nextInt(60) == 0) {
      ProducerOpen zombie = lease;
      lease = startSession();
      sendBatch(zombie, createBatch());
    }
    List<Version> batch = createBatch();
    while (!sendBatch(lease, batch)) {
      // A delayed copy of an earlier session's open request can fence this session.
      Response response = requestLease(lease.sessionId(), true);
      if (response.hasErrorCode(STALE_TOKEN)) {
        return;
      }
      lease = recordLease(lease.sessionId(), response);
    }
    if (random.nextInt(20) == 0) {
      sendBatch(lease, batch);
    }
    nextSequence++;
    session = lease;
  }

  private ProducerOpen startSession() {
    String sessionId = UUID.randomUUID().toString();
    ProducerOpen lease = recordLease(sessionId, requestLease(sessionId, false));
    nextSequence = lease.nextSequence();
    return lease;
  }

  private Response requestLease(String sessionId, boolean resume) {
    return dataset.api().post(getPath("open"), Map.of("session_id", sessionId, "resume", resume));
  }

  private ProducerOpen recordLease(String sessionId, Response response) {
    JsonNode state = response.parseJson();
    return dataset
        .history()
        .writeEvent(
            new ProducerOpen(
                response.span(),
                producerId,
                sessionId,
                getLong(state, "fence_token"),
                getLong(state, "next_sequence")));
  }

  /** Returns false if the token is stale. */
  private boolean sendBatch(ProducerOpen lease, List<Version> batch) {
    String path =
        getPath("batches?fence_token=" + lease.fenceToken() + "&sequence=" + nextSequence);
    Response response = dataset.api().upload(path, VersionGenerator.formatCsv(batch));
    long knownTime =
        response.isSuccess() ? JsonFields.getTime(response.parseJson(), "known_time") : 0;
    dataset
        .history()
        .writeEvent(
            new Append(
                response.span(),
                dataset.name(),
                producerId,
                lease.fenceToken(),
                nextSequence,
                batch,
                response.outcome(),
                knownTime));
    if (!response.hasErrorCode(STALE_TOKEN)) {
      response.requireBody();
    }
    return response.isSuccess();
  }

  private List<Version> createBatch() {
    long time = dataset.history().getTime();
    List<Version> batch = new ArrayList<>(List.of(generator.createRecord(time)));
    for (int remainingCount = random.nextInt(6); remainingCount > 0; remainingCount--) {
      batch.add(generator.createVersion(time));
    }
    return batch.stream().map(version -> version.withKnownTime(0)).toList();
  }

  private String getPath(String action) {
    return dataset.getPath("producers/" + producerId + "/" + action);
  }
}
