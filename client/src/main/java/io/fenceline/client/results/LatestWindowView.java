package io.fenceline.client.results;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The newest published window of a run, a flow version or an alias, which a subscription keeps
 * current. A read makes no request and takes no lock. Thread-safe.
 */
public final class LatestWindowView implements AutoCloseable {
  /** {@code age} is the time since the window's as-of time, by this machine's clock. */
  public record Reading(ResultWindow window, Duration age) {}

  private final Subscription subscription;
  private volatile @Nullable ResultWindow latestWindow;
  private volatile @Nullable FencelineException failure;

  private LatestWindowView(Subscription subscription) {
    this.subscription = subscription;
  }

  /** Connects, so that an invalid request fails here. An empty list selects all keys or columns. */
  public static LatestWindowView open(
      GatewayConnection connection, String source, List<String> keys, List<String> columns) {
    var request =
        new ResultApi.SubscribeRequest(source, null, null, keys, false, null, null, columns, true);
    var view = new LatestWindowView(new Subscription(connection, request));
    Thread.ofPlatform().daemon().name("latest-window-view").start(view::receiveWindows);
    return view;
  }

  /**
   * Returns nothing until the first window has arrived. The last window of a run that has succeeded
   * or was stopped stays, and its age grows.
   *
   * @throws FencelineException if the subscription has failed, or the view is closed
   */
  public Optional<Reading> readLatest() {
    FencelineException cause = failure;
    if (cause != null) {
      throw new FencelineException(cause.getErrorCode(), String.valueOf(cause.getMessage()), cause);
    }
    return Optional.ofNullable(latestWindow)
        .map(window -> new Reading(window, Duration.between(window.asOf(), Instant.now())));
  }

  @Override
  public void close() {
    failure = new FencelineException(ErrorCode.INVALID_STATE, "The view is closed");
    subscription.close();
  }

  private void receiveWindows() {
    try (subscription) {
      subscription.forEachRemaining(window -> latestWindow = window);
    } catch (FencelineException e) {
      failure = e;
    } catch (RuntimeException | Error e) {
      failure =
          new FencelineException(ErrorCode.INTERNAL, "The view's subscription failed: " + e, e);
    }
  }
}
