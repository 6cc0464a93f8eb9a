package io.fenceline.coordinator.gate;

import io.fenceline.core.ContentHash;

/**
 * Receives the changes of a {@link GateMachine} as they are applied. It is not replicated state.
 */
interface GateObserver {
  GateObserver NONE = new GateObserver() {};

  default void onWorkEvent(WorkEvent event) {}

  default void onRunEnded(Run run) {}

  /** A flow's runs, tasks or publications have changed. */
  default void onFlowChanged(ContentHash flowId) {}
}
