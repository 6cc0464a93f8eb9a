package io.fenceline.protocol.catalog;

import org.jspecify.annotations.Nullable;

/**
 * How live streams had moved the frontier of an imported dataset before release 0.6.0.
 *
 * @param historyFrontier the frontier before they did
 * @param holdTime when a stream last asked for the hold, or null once none needs it
 * @param releaseFrontier the frontier at which the last hold ended
 */
public record LiveHold(
    String datasetName, long historyFrontier, @Nullable Long holdTime, long releaseFrontier) {

  /** Returns whether only streams have moved the frontier from {@link #historyFrontier}. */
  public boolean explainsFrontier(long frontier) {
    return holdTime != null || frontier == releaseFrontier;
  }
}
