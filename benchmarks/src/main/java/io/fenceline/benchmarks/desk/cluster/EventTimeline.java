package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.core.Codec;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Merges the logs of a host's nodes by the trial's clock. It includes the long safepoints of nodes
 * that run with {@code -Xlog:safepoint::utctime}.
 */
public record EventTimeline(LocalCluster nodes, TrialClock clock) {
  private static final long MIN_SAFEPOINT_NANOS = 50 * Times.MILLISECOND;
  private static final Pattern SAFEPOINT =
      Pattern.compile(
          "\\[(\\S+)\\+0000] Safepoint \"(\\w+)\".*Reaching safepoint: (\\d+) ns.*Total: (\\d+) ns");
  private static final Pattern AS_OF_TIME = Pattern.compile("as of (\\S+Z)");

  private record Event(double second, NodeProcess node, String message) {
    /** Is equal for a node's messages of one second that differ only in ids and numbers. */
    String getKind() {
      return Math.floor(second) + " " + node + " " + message.replaceAll("\\S*\\d\\S*", "");
    }
  }

  /** Returns the events from {@code firstSecond} on, without the repeats within a second. */
  public List<String> formatEvents(double firstSecond) {
    Set<String> kinds = new HashSet<>();
    return nodes.listNodes().stream()
        .flatMap(this::readEvents)
        .filter(event -> event.second() >= firstSecond)
        .sorted(Comparator.comparingDouble(Event::second))
        .filter(event -> kinds.add(event.getKind()))
        .map(event -> "Event %.2f %s: %s".formatted(event.second(), event.node(), event.message()))
        .toList();
  }

  private Stream<Event> readEvents(NodeProcess node) {
    try {
      return Files.readAllLines(node.getLogFile()).stream()
          .flatMap(line -> parseLine(node, line).stream());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Optional<Event> parseLine(NodeProcess node, String line) {
    if (line.startsWith("{") && line.endsWith("}")) {
      Map<?, ?> fields = Codec.fromJson(line, Map.class);
      String message =
          AS_OF_TIME
              .matcher(String.valueOf(fields.get("message")))
              .replaceAll(time -> "as of %.0f".formatted(parseSecond(time.group(1))))
              .replaceAll("(\\p{XDigit}{4})\\p{XDigit}{16,}", "$1");
      return Optional.of(new Event(parseSecond(String.valueOf(fields.get("time"))), node, message));
    }
    Matcher safepoint = SAFEPOINT.matcher(line);
    if (!safepoint.find() || Long.parseLong(safepoint.group(4)) < MIN_SAFEPOINT_NANOS) {
      return Optional.empty();
    }
    String message =
        "%s paused for %d ms, %d of them to reach the safepoint"
            .formatted(
                safepoint.group(2),
                Long.parseLong(safepoint.group(4)) / Times.MILLISECOND,
                Long.parseLong(safepoint.group(3)) / Times.MILLISECOND);
    return Optional.of(new Event(parseSecond(safepoint.group(1) + "Z"), node, message));
  }

  private double parseSecond(String time) {
    return clock.toSecond(Times.parse(time));
  }
}
