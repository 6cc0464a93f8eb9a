package io.fenceline.transport;

import io.fenceline.transport.codec.CompactReader;
import io.fenceline.transport.codec.CompactWriter;
import java.util.List;

/** Encodes the reply of a request that another request wraps, whose reply type cannot vary. */
public final class NestedReplies {
  private NestedReplies() {}

  public static byte[] encodeReply(Class<?> requestType, Object reply) {
    var writer = new CompactWriter();
    RequestCodecs.of(requestType).reply().writeValue(writer, reply);
    return writer.toBytes();
  }

  @SuppressWarnings("unchecked") // The codec is that of the request's declared reply type.
  public static <R> R decodeReply(Request<R> request, byte[] bytes) {
    return (R)
        RequestCodecs.of(request.getClass())
            .reply()
            .readValue(new CompactReader(bytes, 0, List.of()));
  }
}
