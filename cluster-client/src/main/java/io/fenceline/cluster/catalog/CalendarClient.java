package io.fenceline.cluster.catalog;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.protocol.admin.AdminProtocol.RecoverQuorum;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads and appends the changes of calendars, each of which is named by its change key.
 *
 * <p>Invariant: no change alters a calendar through its fixed time, which never decreases. Both are
 * in one catalog entry. A window is published only after {@link #fixSessions} has succeeded for its
 * end, so every version of its calendar gives it the same bytes. Thread-safe.
 */
public final class CalendarClient {
  /** How long a node may serve a calendar without reading its entry again. */
  public static final Duration MAX_AGE = Duration.ofSeconds(1);

  /** The interval at which a caller of {@link #refreshEntries} keeps the entries recent. */
  public static final Duration REFRESH_CHECK_INTERVAL = MAX_AGE.dividedBy(4);

  private static final Duration REFRESH_DURATION = Duration.ofMinutes(1);
  private static final String NAMESPACE = "calendar-changes";
  private static final int FORMAT_VERSION = 1;

  /** A catalog entry. See docs/formats/gateway.md. */
  public record State(int formatVersion, long fixedTime, List<CalendarChange> changes) {
    /**
     * Returns the time through which the version with {@code knownChanges} gives the same windows
     * as this one: the maximum if they are equal, and the minimum if it is no earlier version.
     */
    public long findAgreementTime(List<CalendarChange> knownChanges) {
      int count = knownChanges.size();
      if (count > changes.size() || !changes.subList(0, count).equals(knownChanges)) {
        return Long.MIN_VALUE;
      }
      return count == changes.size() ? Long.MAX_VALUE : changes.get(count).fixedTime();
    }
  }

  private record Reading(State state, long entryVersion, long startNanos) {
    boolean isRecent() {
      return isNewerThan(MAX_AGE);
    }

    boolean isNewerThan(Duration age) {
      return System.nanoTime() - startNanos < age.toNanos();
    }
  }

  private final CatalogClient catalog;
  private final Map<ContentHash, Reading> readings = new ConcurrentHashMap<>();
  private final Map<ContentHash, Long> useNanosByKey = new ConcurrentHashMap<>();
  private final Map<ContentHash, CompletableFuture<?>> refreshes = new ConcurrentHashMap<>();

  public CalendarClient(CatalogClient catalog) {
    this.catalog = catalog;
  }

  /** Lists a calendar's changes as they were at most {@link #MAX_AGE} ago. */
  public List<CalendarChange> listChanges(ContentHash changeKey) {
    return getRecentState(changeKey).changes;
  }

  /**
   * Returns the time through which windows of the versions with {@code changesByKey} may be
   * published, although the calendars may have changed since.
   */
  public long findFixedTime(Map<ContentHash, List<CalendarChange>> changesByKey) {
    return changesByKey.entrySet().stream()
        .mapToLong(entry -> {
          State state = getRecentState(entry.getKey());
          return Math.min(state.fixedTime, state.findAgreementTime(entry.getValue()));
        })
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Reads the entries that were recently used again before they expire. */
  public void refreshEntries() {
    useNanosByKey
        .values()
        .removeIf(nanos -> System.nanoTime() - nanos > REFRESH_DURATION.toNanos());
    for (ContentHash changeKey : useNanosByKey.keySet()) {
      Reading reading = readings.get(changeKey);
      if (reading != null && !reading.isNewerThan(MAX_AGE.dividedBy(2))) {
        startOnce(changeKey, () -> readEntry(changeKey));
      }
    }
  }

  private State getRecentState(ContentHash changeKey) {
    useNanosByKey.put(changeKey, System.nanoTime());
    Reading reading = readings.get(changeKey);
    return (reading != null && reading.isRecent() ? reading : readEntry(changeKey)).state;
  }

  public List<CalendarChange> readChanges(ContentHash changeKey) {
    return readEntry(changeKey).state.changes;
  }

  /**
   * Tells whether each calendar has exactly its changes, by {@link #listChanges}. Their number does
   * not suffice, because a forced recovery can lose one that another then replaces.
   */
  public boolean isCurrent(Map<ContentHash, List<CalendarChange>> changesByKey) {
    return changesByKey.entrySet().stream()
        .allMatch(entry -> listChanges(entry.getKey()).equals(entry.getValue()));
  }

  /** Returns the entry as last read, however long ago, or reads it if this is the first use. */
  public State getCachedState(ContentHash changeKey) {
    Reading reading = readings.get(changeKey);
    return (reading == null ? readEntry(changeKey) : reading).state;
  }

  /**
   * Forbids changes through {@code time}. Returns false if a calendar does not have exactly its
   * changes.
   */
  public boolean fixSessions(Map<ContentHash, List<CalendarChange>> changesByKey, long time) {
    return changesByKey.entrySet().stream()
        .allMatch(entry -> fixSessions(entry.getKey(), entry.getValue(), time));
  }

  private boolean fixSessions(ContentHash changeKey, List<CalendarChange> changes, long time) {
    Reading cached = readings.get(changeKey);
    // A forced recovery can have lost the fixed time of an older reading.
    if (cached != null
        && cached.isNewerThan(RecoverQuorum.OBSERVATION_TIME)
        && cached.state.changes.equals(changes)
        && cached.state.fixedTime >= time) {
      return true;
    }
    State state =
        updateEntry(
            changeKey,
            old ->
                old.changes.equals(changes) && old.fixedTime < time
                    ? Optional.of(new State(FORMAT_VERSION, time, old.changes))
                    : Optional.empty());
    return state.changes.equals(changes);
  }

  /**
   * Starts {@link #fixSessions}, or a read if the entry is not recent, unless one is under way. A
   * failure has no effect.
   */
  public void startRefresh(ContentHash changeKey, List<CalendarChange> changes, long time) {
    Reading reading = readings.get(changeKey);
    boolean isFixed = reading != null && reading.state.fixedTime >= time;
    if (isFixed && reading != null && reading.isRecent()) {
      return;
    }
    startOnce(
        changeKey,
        isFixed ? () -> readEntry(changeKey) : () -> fixSessions(changeKey, changes, time));
  }

  private void startOnce(ContentHash changeKey, Runnable refresh) {
    refreshes.compute(
        changeKey,
        (_, running) ->
            running == null || running.isDone()
                ? CompletableFuture.runAsync(refresh, Thread::startVirtualThread)
                : running);
  }

  /**
   * Appends the changes that {@code findChanges} derives from the current entry. Without one it
   * still writes the entry, which fences earlier requests.
   */
  public void appendChanges(
      ContentHash changeKey, Function<State, List<CalendarChange>> findChanges) {
    updateEntry(
        changeKey,
        old -> {
          List<CalendarChange> added = findChanges.apply(old);
          return Optional.of(
              added.isEmpty()
                  ? old
                  : new State(
                      FORMAT_VERSION,
                      added.getLast().fixedTime(),
                      Stream.concat(old.changes.stream(), added.stream()).toList()));
        });
  }

  private State updateEntry(ContentHash changeKey, Function<State, Optional<State>> update) {
    while (true) {
      Reading old = readEntry(changeKey);
      Optional<State> updated = update.apply(old.state);
      if (updated.isEmpty()) {
        return old.state;
      }
      long startNanos = System.nanoTime();
      try {
        long version =
            catalog
                .putEntry(
                    NAMESPACE, changeKey.toString(), Codec.encode(updated.get()), old.entryVersion)
                .version();
        cacheReading(changeKey, new Reading(updated.get(), version, startNanos));
        return updated.get();
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
          throw e;
        }
      }
    }
  }

  private Reading readEntry(ContentHash changeKey) {
    long startNanos = System.nanoTime();
    return cacheReading(
        changeKey,
        catalog
            .findEntry(NAMESPACE, changeKey.toString())
            .map(entry -> new Reading(decodeState(entry), entry.version(), startNanos))
            .orElseGet(() ->
                new Reading(
                    new State(FORMAT_VERSION, Long.MIN_VALUE, List.of()),
                    RegistryEntry.ABSENT,
                    startNanos)));
  }

  private Reading cacheReading(ContentHash changeKey, Reading reading) {
    // Not by version, which a restore of the catalog can lower.
    readings.merge(
        changeKey, reading, (old, added) -> added.startNanos - old.startNanos >= 0 ? added : old);
    return reading;
  }

  private static State decodeState(RegistryEntry entry) {
    State state = entry.decodeValue(State.class);
    if (state.formatVersion != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The changes of a calendar have formatVersion=%s, but this release reads only %s"
              .formatted(state.formatVersion, FORMAT_VERSION));
    }
    return state;
  }
}
