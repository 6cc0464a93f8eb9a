package io.fenceline.testing.faults.check;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Reports the first difference between two lists. */
final class ListComparison {
  private ListComparison() {}

  static <T> void compareLists(
      String subject, List<T> expected, List<T> actual, Consumer<String> violations) {
    int index = Arrays.mismatch(expected.toArray(), actual.toArray());
    if (index >= 0) {
      violations.accept(
          "%s differ at index %d: expected %s, got %s"
              .formatted(
                  subject,
                  index,
                  describeElement(expected, index),
                  describeElement(actual, index)));
    }
  }

  private static String describeElement(List<?> elements, int index) {
    return (index < elements.size() ? elements.get(index) : "the end") + " of " + elements.size();
  }
}
