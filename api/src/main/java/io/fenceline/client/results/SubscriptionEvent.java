package io.fenceline.client.results;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.ErrorResponse;
import io.fenceline.core.ContentHash;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One message of a subscription: a start, then windows in order, then an end or an error. A message
 * without fields is a heartbeat, sent after each second of silence.
 *
 * @param data with a {@code row_format}: the table's header, a window's rows, or the table's
 *     trailer
 * @param packedRows a window's rows in the {@code packed} encoding
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SubscriptionEvent(
    @Nullable Start start,
    @Nullable ResultWindow window,
    @Nullable Empty end,
    @Nullable ErrorResponse error,
    byte @Nullable [] data,
    @Nullable PackedRows packedRows) {
  public static final SubscriptionEvent HEARTBEAT =
      new SubscriptionEvent(null, null, null, null, null, null);

  /**
   * What was subscribed to.
   *
   * @param source the source to resume with; it names a flow's owner and exact version
   * @param after the {@code after} to resume with if no window has arrived yet
   */
  public record Start(
      String source, @Nullable Instant after, ContentHash flowId, List<String> columns) {}

  public static SubscriptionEvent ofStart(Start start, byte @Nullable [] data) {
    return new SubscriptionEvent(start, null, null, null, data, null);
  }

  public static SubscriptionEvent ofWindow(ResultWindow window, byte @Nullable [] data) {
    return new SubscriptionEvent(null, window, null, null, data, null);
  }

  public static SubscriptionEvent ofPackedWindow(ResultWindow window, PackedRows rows) {
    return new SubscriptionEvent(null, window, null, null, null, rows);
  }

  public static SubscriptionEvent ofEnd(byte @Nullable [] data) {
    return new SubscriptionEvent(null, null, new Empty(), null, data, null);
  }

  public static SubscriptionEvent ofError(ErrorResponse error) {
    return new SubscriptionEvent(null, null, null, error, null, null);
  }
}
