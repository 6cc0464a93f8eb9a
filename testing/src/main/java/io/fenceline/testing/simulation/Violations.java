package io.fenceline.testing.simulation;

import io.fenceline.core.Times;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The first violation of each invariant in one execution. */
@SuppressWarnings("AnnotateFormatMethod")
final class Violations {
  private final EventLoop loop;
  private final Map<Invariant, String> messages = new LinkedHashMap<>();

  Violations(EventLoop loop) {
    this.loop = loop;
  }

  void check(boolean holds, Invariant invariant, String format, @Nullable Object... arguments) {
    if (!holds) {
      add(invariant, format, arguments);
    }
  }

  void add(Invariant invariant, String format, @Nullable Object... arguments) {
    messages.putIfAbsent(
        invariant,
        "at %d ms: %s"
            .formatted(loop.getNowNanos() / Times.MILLISECOND, format.formatted(arguments)));
  }

  Map<Invariant, String> getMessages() {
    return messages;
  }
}
