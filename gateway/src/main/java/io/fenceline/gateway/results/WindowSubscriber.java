package io.fenceline.gateway.results;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.WindowResult;
import java.io.IOException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Receives the windows of one subscription in order, on its thread. */
public interface WindowSubscriber {
  /** Returns the heap that {@link #writeWindow} needs for each row, with its decoded values. */
  long getBytesPerRow();

  /**
   * Accepts the next window.
   *
   * @param aliasVersion in a subscription to an alias, the version that published the window
   * @param encodedSizeListener may be told the bytes that the window still needs once it is encoded
   */
  void writeWindow(
      WindowResult rows,
      ContentHash contentHash,
      @Nullable String aliasVersion,
      LongConsumer encodedSizeListener)
      throws IOException;

  /** Is called after each second without a window. */
  void writeHeartbeat() throws IOException;

  /** Delivers the accepted windows, because the subscription may wait for the next. */
  void flushEvents() throws IOException;
}
