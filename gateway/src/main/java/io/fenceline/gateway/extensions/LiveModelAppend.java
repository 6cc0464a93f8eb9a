package io.fenceline.gateway.extensions;

import io.fenceline.client.ingest.FeedApi.ProducerLease;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ProducerInfo;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;

/**
 * Appends a model version that is known from its arrival.
 *
 * <p>Each idempotency key has its own producer, whose only batch is the version. So the catalog
 * commits it once, and requests with other keys do not fence it.
 */
final class LiveModelAppend {
  private static final int MAX_ATTEMPT_COUNT = 10;
  private static final long SEQUENCE = 0;

  private final IngestContext context;
  private final String name;
  private final String text;
  private final String producerId;

  LiveModelAppend(
      IngestContext context, String name, String text, String userName, String idempotencyKey) {
    this.context = context;
    this.name = name;
    this.text = text;
    producerId =
        "model-" + ContentHash.of(userName + "\n" + idempotencyKey).toString().substring(0, 32);
  }

  /** Finds the known time at which an earlier attempt has committed the version. */
  Optional<Instant> findKnownTime() {
    return context
        .catalog()
        .find(new CatalogQuery.GetAppendResult(name, producerId, SEQUENCE))
        .map(result -> {
          Arguments.checkArgument(
              Objects.equals(ContentHash.of(text), result.requestHash()),
              "The idempotency key was already used for another file of model '%s'; use a new key"
                  .formatted(name));
          // The gateway of that attempt may have stopped before it closed the producer.
          closeProducer(context.catalog().call(new CatalogQuery.GetProducer(name, producerId)));
          return Times.toInstant(result.knownTime());
        });
  }

  /** Returns the known time. It takes a new lease if a stall or a concurrent repeat ends one. */
  Instant commitVersion(Author author) {
    var open =
        new CatalogCommand.OpenProducer(
            name, ModelDataset.SCHEMA, producerId, producerId, false, null, author);
    var batch =
        new FeedAppender.DecodedBatch(ModelDataset.createVersion(text, 0), ModelDataset.SCHEMA);
    for (int attemptCount = 1; ; attemptCount++) {
      ProducerInfo producer = context.catalog().call(open);
      var lease = new ProducerLease(name, producerId, producer.lease().fenceToken());
      try {
        return Times.toInstant(
            new FeedAppender(context)
                .appendRequest(lease, SEQUENCE, ContentHash.of(text), () -> batch)
                .knownTime());
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.STALE_FENCE_TOKEN || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      } finally {
        closeProducer(producer);
      }
    }
  }

  private void closeProducer(ProducerInfo producer) {
    context
        .catalog()
        .call(new CatalogCommand.CloseProducer(name, producerId, producer.lease().fenceToken()));
  }
}
