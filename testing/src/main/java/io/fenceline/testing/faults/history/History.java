package io.fenceline.testing.faults.history;

import io.fenceline.core.Codec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The events of one recording, in the order in which they were written. */
public record History(List<Event> events) {
  public static History read(Path file) throws IOException {
    try (Stream<String> lines = Files.lines(file)) {
      return new History(lines.map(line -> Codec.fromJson(line, Event.class)).toList());
    }
  }

  public <E extends Event> List<E> listEvents(Class<E> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  public <K, E extends Event> Map<K, List<E>> groupEvents(
      Class<E> type, Function<E, K> classifier) {
    return listEvents(type).stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()));
  }
}
