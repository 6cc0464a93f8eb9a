package io.fenceline.worker.live;

import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.gate.InputState;
import java.util.Collection;

/**
 * The state of live inputs at {@code time}. The catalog keeps no history of its producers'
 * silences, so it describes only the windows that are computed on time.
 */
public record InputObservation(InputState state, long time) {
  private static final long MAX_LAG_NANOS = Times.SECOND;

  public static InputObservation of(Collection<Manifest> manifests) {
    return new InputObservation(
        LiveInputs.describeInputs(manifests),
        manifests.stream().mapToLong(each -> each.dataset().frontier()).max().orElseThrow());
  }

  /** Returns the provenance of a window or step with {@code asOfTime}. */
  public InputState getStateAt(long asOfTime) {
    return time - MAX_LAG_NANOS > asOfTime ? state.withUnknownSilence() : state;
  }
}
