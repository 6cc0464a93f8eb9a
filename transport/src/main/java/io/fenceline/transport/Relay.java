package io.fenceline.transport;

import io.fenceline.transport.codec.CompactCodec;
import io.fenceline.transport.codec.CompactReader;
import io.fenceline.transport.codec.CompactWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Asks a node to pass a request to {@code target}, and to return the encoded reply. The relaying
 * node must itself have a handler for the request's type. Neither message may have a payload.
 */
public record Relay(
    Address target, String requestType, byte[] body, long timeoutNanos, long silenceTimeoutNanos)
    implements Request<byte[]> {

  /** As {@link Transport#send} to {@code target}, through the node at {@code relay}. */
  @SuppressWarnings("unchecked") // The codec is that of the request's reply type.
  public static <R> CompletableFuture<R> sendThrough(
      Transport transport, Address relay, Address target, Request<R> request) {
    RequestCodecs codecs = RequestCodecs.of(request.getClass());
    var wrapper =
        new Relay(
            target,
            request.getClass().getSimpleName(),
            encodeValue(codecs.request(), request),
            request.getTimeout().toNanos(),
            request.getSilenceTimeout().toNanos());
    return transport
        .send(relay, wrapper)
        .thenApply(reply -> (R) decodeValue(codecs.reply(), reply));
  }

  /** Makes the node of {@code router} relay requests over {@code transport}. */
  public static void registerRoute(RequestRouter router, Transport transport) {
    router.registerAsync(
        Relay.class,
        (relay, _) -> {
          RequestCodecs codecs = RequestCodecs.of(router.getRequestType(relay.requestType));
          return transport
              .send(relay.target, (Request<?>) decodeValue(codecs.request(), relay.body))
              .thenApply(reply -> encodeValue(codecs.reply(), reply));
        });
  }

  @Override
  public Duration getTimeout() {
    return Duration.ofNanos(timeoutNanos);
  }

  @Override
  public Duration getSilenceTimeout() {
    return Duration.ofNanos(silenceTimeoutNanos);
  }

  private static byte[] encodeValue(CompactCodec codec, Object value) {
    var writer = new CompactWriter();
    codec.writeValue(writer, value);
    return writer.toBytes();
  }

  private static Object decodeValue(CompactCodec codec, byte[] bytes) {
    return codec.readValue(new CompactReader(bytes, 0, List.of()));
  }
}
