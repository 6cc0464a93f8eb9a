package io.fenceline.client.results;

import io.fenceline.client.http.GatewayConnection;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Published windows in order, each exactly once, including empty ones, across the loss of gateways.
 * Iteration blocks for the next window, ends with the run, and throws {@link FencelineException} if
 * the run fails or is cancelled. One thread iterates; any thread may close.
 */
public final class Subscription implements Iterator<ResultWindow>, AutoCloseable {
  private final EventReader reader;
  private final SubscriptionEvent.Start start;
  private @Nullable ResultWindow nextWindow;

  /** Connects, so that an invalid request fails here. */
  public Subscription(GatewayConnection connection, ResultApi.SubscribeRequest request) {
    reader = new EventReader(connection, request);
    start = Objects.requireNonNull(Objects.requireNonNull(reader.readEvent()).start());
  }

  public List<String> getColumns() {
    return start.columns();
  }

  /** Returns the source with a flow's owner and exact version, for resuming in another process. */
  public String getSource() {
    return start.source();
  }

  @Override
  public boolean hasNext() {
    if (nextWindow == null) {
      SubscriptionEvent event = reader.readEvent();
      nextWindow = event == null ? null : event.window();
    }
    return nextWindow != null;
  }

  @Override
  public ResultWindow next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    ResultWindow window = Objects.requireNonNull(nextWindow);
    nextWindow = null;
    return window;
  }

  @Override
  public void close() {
    reader.close();
  }
}
