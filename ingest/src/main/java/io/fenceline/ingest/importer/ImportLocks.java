package io.fenceline.ingest.importer;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serializes the conflicting imports of a dataset across gateways, with a catalog lease. A registry
 * entry tells other imports to wait for it. Only progress depends on them, because the commit
 * detects every conflict. Thread-safe.
 */
final class ImportLocks {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImportLocks.class);
  private static final String NAMESPACE = "import-lock";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final IngestContext context;

  /** A node's second acquisition of a lease would replace its first. */
  private final LoadingCache<String, Lock> localLocks =
      Caffeine.newBuilder().weakValues().build(_ -> new ReentrantLock(true));

  ImportLocks(IngestContext context) {
    this.context = context;
  }

  /** The entry of a gateway that crashed stays until the next import has held the lock. */
  boolean isLocked(String dataset) {
    return context.catalog().findEntry(NAMESPACE, dataset).isPresent();
  }

  <T> T runLocked(String dataset, Supplier<T> action) {
    context.addToCounter("import_lock_wait_count", 1);
    Lock localLock = localLocks.get(dataset);
    localLock.lock();
    try (var _ = new StagingSession(context, awaitLease(dataset), SpacePriority.BULK)) {
      context.callUnfenced(
          new CatalogCommand.PutEntry(
              NAMESPACE,
              dataset,
              new byte[0],
              RegistryEntry.ANY_VERSION,
              ThreadLocalRandom.current().nextLong()));
      try {
        return action.get();
      } finally {
        deleteEntry(dataset);
      }
    } finally {
      localLock.unlock();
    }
  }

  private Lease awaitLease(String dataset) {
    var command =
        new CatalogCommand.AcquireCatalogLease(
            NAMESPACE + "/" + dataset, context.node().getNodeId());
    while (true) {
      try {
        return context.catalog().call(command);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.LEASE_HELD) {
          throw e;
        }
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private void deleteEntry(String dataset) {
    try {
      context.callUnfenced(new CatalogCommand.DeleteEntry(NAMESPACE, dataset));
    } catch (FencelineException e) {
      LOGGER.warn("The import lock entry of {} was not deleted: {}", dataset, e.getMessage());
    }
  }
}
