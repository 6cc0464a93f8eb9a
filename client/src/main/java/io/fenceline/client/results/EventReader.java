package io.fenceline.client.results;

import static java.util.Objects.requireNonNull;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.http.ResponseStream;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.result.ResultKeys;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.MappingIterator;

/**
 * Reads the events of a subscription as one unbroken sequence: when a connection breaks, it resumes
 * on another gateway after the last window that it returned. It reads only when asked, so a slow
 * consumer buffers nothing. One thread reads; any thread may close.
 */
public final class EventReader implements AutoCloseable {
  private static final Duration RESUME_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration RESUME_BACKOFF = Duration.ofMillis(100);

  private final GatewayConnection connection;
  private ResultApi.SubscribeRequest request;
  private @Nullable ResponseStream body;
  private @Nullable MappingIterator<SubscriptionEvent> events;
  private boolean hasConnected;
  private boolean hasStarted;
  private List<String> columnNames = List.of();
  private ResultKeys lastKeys = PackedRows.INITIAL_KEYS;
  private final ReentrantLock readLock = new ReentrantLock();
  private volatile boolean isClosed;

  public EventReader(GatewayConnection connection, ResultApi.SubscribeRequest request) {
    this.connection = connection;
    this.request = request.withEncoding(ResultApi.EventEncoding.PACKED);
  }

  /** Blocks for the start, the next window or the end. Returns null after the end or a close. */
  public @Nullable SubscriptionEvent readEvent() {
    readLock.lock();
    try {
      return readWithResume();
    } finally {
      readLock.unlock();
      if (isClosed) {
        close();
      }
    }
  }

  /** Closes the connection. A read in another thread returns at the next heartbeat. */
  @Override
  public void close() {
    isClosed = true;
    if (readLock.tryLock()) {
      try {
        disconnect();
      } finally {
        readLock.unlock();
      }
    }
  }

  private @Nullable SubscriptionEvent readWithResume() {
    long lastContactNanos = System.nanoTime();
    for (int failureCount = 0; !isClosed; ) {
      try {
        SubscriptionEvent event = receiveEvent();
        if (acceptEvent(event)) {
          return event;
        }
        if (event.start() == null) {
          lastContactNanos = System.nanoTime();
        }
      } catch (FencelineException e) {
        if (body != null && e.getErrorCode().isRetryable()) {
          body.reportFailure();
        }
        // The connection has its own failover, which ends at a response's headers.
        hasConnected |= body != null;
        disconnect();
        if (!hasConnected
            || !e.getErrorCode().isRetryable()
            || System.nanoTime() - lastContactNanos > RESUME_TIMEOUT.toNanos()) {
          throw e;
        }
        if (failureCount++ > 0) {
          Futures.sleep(RESUME_BACKOFF);
        }
      }
    }
    return null;
  }

  /** Advances the resume point, and returns whether the consumer has yet to see {@code event}. */
  private boolean acceptEvent(SubscriptionEvent event) {
    if (event.error() != null) {
      throw event.error().toException();
    }
    if (event.start() != null && !hasStarted) {
      hasStarted = true;
      request = request.withStart(event.start().source(), event.start().after());
      return true;
    }
    if (event.window() != null) {
      request = request.withStart(request.source(), event.window().windowEnd());
      return true;
    }
    if (event.end() != null) {
      isClosed = true;
      return true;
    }
    return false;
  }

  private SubscriptionEvent receiveEvent() {
    try {
      if (events == null) {
        body = connection.openStream(ResultApi.SUBSCRIBE, request);
        events = Codec.getBinaryMapper().readerFor(SubscriptionEvent.class).readValues(body);
      }
      return unpackEvent(events.nextValue());
    } catch (JacksonException | NoSuchElementException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "The subscription's connection broke: " + e.getMessage(), e);
    }
  }

  private SubscriptionEvent unpackEvent(SubscriptionEvent event) {
    if (event.start() != null) {
      columnNames = event.start().columns();
      lastKeys = PackedRows.INITIAL_KEYS;
    }
    PackedRows rows = event.packedRows();
    if (rows == null) {
      return event;
    }
    lastKeys = rows.unpackKeys(lastKeys);
    return SubscriptionEvent.ofWindow(
        rows.fillWindow(requireNonNull(event.window()), lastKeys, columnNames), null);
  }

  private void disconnect() {
    try (InputStream _ = body) {
      body = null;
      events = null;
    } catch (IOException _) {
      // The connection is already broken.
    }
  }
}
