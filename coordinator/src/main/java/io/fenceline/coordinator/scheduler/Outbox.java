package io.fenceline.coordinator.scheduler;

import java.util.ArrayList;
import java.util.List;

/**
 * The messages of one cycle of the scheduler. Each costs more to encode, encrypt and write than the
 * decision that caused it, so a busy scheduler leaves that to another thread. Not thread-safe.
 */
final class Outbox {
  private final List<Runnable> senders = new ArrayList<>();

  /** {@code sender} must not use the scheduler's state, or depend on the order of messages. */
  void addMessage(Runnable sender) {
    senders.add(sender);
  }

  void sendMessages(boolean isBusy) {
    List<Runnable> batch = List.copyOf(senders);
    senders.clear();
    if (isBusy && !batch.isEmpty()) {
      Thread.startVirtualThread(() -> batch.forEach(Runnable::run));
    } else {
      batch.forEach(Runnable::run);
    }
  }
}
