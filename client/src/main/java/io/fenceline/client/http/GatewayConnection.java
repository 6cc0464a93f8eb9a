package io.fenceline.client.http;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.RetryAfterException;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;

/**
 * Calls {@link Endpoint}s on a cluster's gateways. It stays with one gateway until that fails, and
 * then repeats the request on the next. Every failure is a {@link FencelineException} with the
 * server's code, or {@code UNAVAILABLE} if no gateway answered. Thread-safe.
 */
public final class GatewayConnection {
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(30);

  private static final long MAX_BACKOFF_MILLIS = 500;
  private static final Duration SLOW_MOVE_INTERVAL = Duration.ofSeconds(10);

  /** A socket can hold this much of a body after the last write, while the read timeout runs. */
  private static final int MAX_UNSENT_BYTE_COUNT = 4 << 20;

  private static final int MIN_BYTES_PER_SECOND = 32 << 10;

  private final List<String> gateways;
  private final HttpExchanges exchanges;
  private final Duration retryTimeout;
  private final AtomicInteger gatewayIndex;
  private long nextSlowMoveNanos = System.nanoTime();
  private volatile boolean hasConnected;
  private volatile Consumer<RetryAfterException> delayListener = _ -> {};

  /** Whether the last large body outlasted its endpoint's timeout. */
  private volatile boolean isLinkSlow;

  /** One attempt against the gateway with base URL {@code gateway}. */
  private interface Attempt<T> {
    T run(String gateway) throws IOException;
  }

  /**
   * Creates a connection without contacting a gateway.
   *
   * @param retryTimeout how long a request is repeated after transient failures. Until a gateway
   *     has answered once, each is tried only once, so that a stopped cluster is reported at once
   */
  public GatewayConnection(ClientConfig config, Duration retryTimeout) {
    this.gateways = config.gateways();
    this.exchanges = new HttpExchanges(config);
    this.retryTimeout = retryTimeout;
    this.gatewayIndex = new AtomicInteger(ThreadLocalRandom.current().nextInt(gateways.size()));
    exchanges.setSlowHostListener(this::leaveSlowGateway);
  }

  /** Calls an endpoint with a JSON response. */
  public <Q extends Record, R extends Record> R call(Endpoint<Q, R> endpoint, Q request) {
    EncodedRequest encoded = EncodedRequest.encode(endpoint, request);
    return sendBytes(endpoint, encoded.target(), encoded.jsonBody());
  }

  /** Calls an upload endpoint with a body that is in memory. */
  public <Q extends Record, R extends Record> R upload(
      Endpoint<Q, R> endpoint, Q request, byte[] body) {
    return sendBytes(endpoint, EncodedRequest.encode(endpoint, request).target(), body);
  }

  /** Calls an upload endpoint with a body of any size. */
  public <Q extends Record, R extends Record> R upload(
      Endpoint<Q, R> endpoint, Q request, BodyWriter body) {
    // A gateway does not read an unauthenticated body, which would look like a broken connection.
    call(ClusterApi.PING, new Empty());
    String target = EncodedRequest.encode(endpoint, request).target();
    return runWithFailover(
        endpoint,
        gateway -> parseResponse(endpoint, exchanges.sendStream(gateway + target, endpoint, body)));
  }

  /**
   * Opens a streamed response, which the caller closes. If the gateway fails midway, reading throws
   * {@link IOException}: the end of the stream is reported only for a complete response.
   */
  public <Q extends Record> ResponseStream openStream(Endpoint<Q, ByteStream> endpoint, Q request) {
    EncodedRequest encoded = EncodedRequest.encode(endpoint, request);
    return runWithFailover(
        endpoint,
        gateway ->
            new ResponseStream(
                exchanges.sendBytes(gateway + encoded.target(), endpoint, encoded.jsonBody()),
                gateway,
                () -> avoidGateway(gateway)));
  }

  /** Makes {@code listener} run before each wait that the cluster has asked for. */
  public void setDelayListener(Consumer<RetryAfterException> listener) {
    delayListener = listener;
  }

  /** Returns the base URL of the gateway that the next call tries first. */
  public String getCurrentGateway() {
    return gateways.get(gatewayIndex.get());
  }

  /** Moves on to the next gateway, unless another thread has already left {@code gateway}. */
  private void avoidGateway(String gateway) {
    int index = gateways.indexOf(gateway);
    gatewayIndex.compareAndSet(index, (index + 1) % gateways.size());
  }

  /** If all hosts are slow, frequent moves would only lose the gateways' connections and caches. */
  private synchronized void leaveSlowGateway(String url) {
    String gateway = getCurrentGateway();
    if (url.startsWith(gateway + "/") && System.nanoTime() - nextSlowMoveNanos >= 0) {
      nextSlowMoveNanos = System.nanoTime() + SLOW_MOVE_INTERVAL.toNanos();
      avoidGateway(gateway);
    }
  }

  private <R> R sendBytes(Endpoint<?, R> endpoint, String target, byte[] body) {
    return runWithFailover(
        endpoint, gateway -> parseResponse(endpoint, sendBody(gateway + target, endpoint, body)));
  }

  /** Adds transfer time only on a slow link, so that a paused gateway is still left quickly. */
  private InputStream sendBody(String url, Endpoint<?, ?> endpoint, byte[] body)
      throws IOException {
    int transferSeconds = Math.min(body.length, MAX_UNSENT_BYTE_COUNT) / MIN_BYTES_PER_SECOND;
    Duration timeout = endpoint.readTimeout().plusSeconds(isLinkSlow ? transferSeconds : 0);
    long startNanos = System.nanoTime();
    try {
      InputStream response = exchanges.sendBytes(url, endpoint.withReadTimeout(timeout), body);
      if (transferSeconds > 0) {
        isLinkSlow = System.nanoTime() - startNanos >= endpoint.readTimeout().toNanos();
      }
      return response;
    } catch (SocketTimeoutException e) {
      if (transferSeconds > 0) {
        isLinkSlow = true;
      }
      throw e;
    }
  }

  /**
   * A cluster that states a delay is working off its queue, so the retry timeout does not apply.
   */
  private <T> T runWithFailover(Endpoint<?, ?> endpoint, Attempt<T> attempt) {
    while (true) {
      try {
        return runUntilAnswered(endpoint, attempt);
      } catch (RetryAfterException e) {
        if (retryTimeout.isZero()) {
          throw e;
        }
        delayListener.accept(e);
        Futures.sleep(e.getDelay());
      }
    }
  }

  private <T> T runUntilAnswered(Endpoint<?, ?> endpoint, Attempt<T> attempt) {
    long outageStartNanos = System.nanoTime();
    for (int attemptCount = 1; ; attemptCount++) {
      String gateway = getCurrentGateway();
      try {
        return runAttempt(attempt, gateway);
      } catch (RetryAfterException e) {
        throw e;
      } catch (FencelineException e) {
        if (attemptCount == 1) {
          // The time that the first attempt spent in a transfer is no part of the outage.
          long silenceNanos =
              e.getCause() instanceof SocketTimeoutException ? endpoint.readTimeout().toNanos() : 0;
          outageStartNanos += Math.max(0, System.nanoTime() - outageStartNanos - silenceNanos);
        }
        boolean hasTimeLeft =
            hasConnected && System.nanoTime() - outageStartNanos < retryTimeout.toNanos();
        if (!isTransient(e.getErrorCode()) || (attemptCount >= gateways.size() && !hasTimeLeft)) {
          throw e;
        }
      }
      avoidGateway(gateway);
      if (attemptCount % gateways.size() == 0) {
        long limitMillis = Math.min(MAX_BACKOFF_MILLIS, 20L * attemptCount);
        Futures.sleep(
            Duration.ofMillis(ThreadLocalRandom.current().nextLong(limitMillis / 2, limitMillis)));
      }
    }
  }

  private <T> T runAttempt(Attempt<T> attempt, String gateway) {
    try {
      T response = attempt.run(gateway);
      hasConnected = true;
      return response;
    } catch (FencelineException e) {
      hasConnected = true;
      throw e;
    } catch (IOException e) {
      if (e instanceof SocketTimeoutException) {
        hasConnected = true;
      }
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "Gateway %s is unreachable: %s".formatted(gateway, e.getMessage()),
          e);
    }
  }

  /** A quota frees only when the user's runs end, so the caller decides whether to wait. */
  private static boolean isTransient(ErrorCode errorCode) {
    return errorCode.isRetryable() && errorCode != ErrorCode.QUOTA_EXCEEDED;
  }

  private <R> R parseResponse(Endpoint<?, R> endpoint, InputStream body) throws IOException {
    try (body) {
      return Codec.getJsonMapper().readValue(body.readAllBytes(), endpoint.responseType());
    } catch (JacksonException e) {
      throw new IOException("the response to %s is not the expected JSON".formatted(endpoint), e);
    } catch (IOException e) {
      // A truncated response shows that a gateway is running.
      hasConnected = true;
      throw e;
    }
  }
}
