package io.fenceline.engine.state;

import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.plan.Plan;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of a flow's states that the windows from {@code window} on read. See
 * docs/formats/flow.md.
 *
 * @param keys the keys that have a value, in key order
 * @param rows by state index and age from the window's last bar, an element for each key, or one if
 *     the state is global. Older bars are null
 */
public record Checkpoint(
    int formatVersion, long window, List<String> keys, List<List<double[]>> rows) {
  private static final int FORMAT_VERSION = 1;

  private record Header(int formatVersion) {}

  public Checkpoint(long window, List<String> keys, List<List<double[]>> rows) {
    this(FORMAT_VERSION, window, keys, rows);
  }

  /**
   * Returns the checkpoint before the first window of {@code plan}, in which all states are null.
   */
  public static Checkpoint createInitial(Plan plan) {
    return new Checkpoint(
        plan.getStartWindow() - 1,
        List.of(),
        Collections.nCopies(plan.getStateIds().size(), List.of()));
  }

  public static Checkpoint decode(byte[] bytes) {
    int version = Codec.decode(bytes, Header.class).formatVersion();
    if (version != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Checkpoint has formatVersion=%s, but this release reads only %s"
              .formatted(version, FORMAT_VERSION));
    }
    return Codec.decode(bytes, Checkpoint.class);
  }

  public byte[] encode() {
    return Codec.encode(this);
  }

  /** Tells whether it has as many bars as {@code plan} keeps, or precedes the flow's start. */
  public boolean hasWholeHistory(Plan plan) {
    return window < plan.getStartWindow()
        || IntStream.range(0, rows.size())
            .allMatch(
                index -> rows.get(index).size() > plan.getHistory(plan.getStateIds().get(index)));
  }

  /** Returns the last bar that is not computed again, which is at least that before the start. */
  public long findLastBar(Plan plan) {
    return window < plan.getStartWindow()
        ? plan.getStartBar() - 1
        : plan.getSchedule().getLastBarOfWindow(window);
  }
}
