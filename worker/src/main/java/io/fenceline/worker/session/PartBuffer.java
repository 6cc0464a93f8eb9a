package io.fenceline.worker.session;

import io.fenceline.core.schedule.WindowRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An attempt's parts that are not committed yet, in the order of their windows. Not thread-safe.
 */
final class PartBuffer {
  private final List<ResultPart> parts = new ArrayList<>();
  private long byteCount;

  void addPart(ResultPart part) {
    parts.add(part);
    byteCount += part.content().length;
  }

  ResultPart removeOldestPart() {
    ResultPart part = parts.removeFirst();
    byteCount -= part.content().length;
    return part;
  }

  void clear() {
    parts.clear();
    byteCount = 0;
  }

  /** Returns a view. */
  List<ResultPart> listParts() {
    return Collections.unmodifiableList(parts);
  }

  int getPartCount() {
    return parts.size();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Needs at least one part. */
  WindowRange getWindows() {
    return parts.getFirst().windows().span(parts.getLast().windows());
  }
}
