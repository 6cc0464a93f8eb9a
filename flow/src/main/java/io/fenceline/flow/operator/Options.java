package io.fenceline.flow.operator;

import io.fenceline.core.schedule.Schedule;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The constant arguments of one operator call, by parameter name, with defaults filled in. */
public record Options(Map<String, Object> values) {
  public static final Options NONE = new Options(Map.of());

  /** Sorts by name, so that iteration is canonical. */
  public Options {
    values = Collections.unmodifiableSortedMap(new TreeMap<>(values));
  }

  public boolean contains(String name) {
    return values.containsKey(name);
  }

  public Options with(String name, Object value) {
    Map<String, Object> copy = new TreeMap<>(values);
    copy.put(name, value);
    return new Options(copy);
  }

  public int getInt(String name) {
    return getValue(name, Number.class).intValue();
  }

  public double getDouble(String name) {
    return getValue(name, Number.class).doubleValue();
  }

  /** Returns a duration in nanoseconds. */
  public long getDuration(String name) {
    return getValue(name, Long.class);
  }

  public String getText(String name) {
    return getValue(name, String.class);
  }

  /**
   * Returns the greatest age of the bar at which a forecast's fit ends: 0 unless it has a refit.
   */
  public int getMaxFitAge(Schedule schedule) {
    return contains("refit") ? schedule.getMaxBarsPerSession() : 0;
  }

  public Scope getScope() {
    return contains("scope") ? getValue("scope", Scope.class) : Scope.ALL;
  }

  private <T> T getValue(String name, Class<T> type) {
    return type.cast(Objects.requireNonNull(values.get(name), name));
  }
}
