package io.fenceline.gateway.flows;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores the history of each alias as one registry entry.
 *
 * <p>Invariant: moves are only appended, and their first windows do not decrease. A move that
 * follows the published windows is first stored as pending, and no reader gets the moves until it
 * is complete. The gate is read after that, so it has every window that the alias has delivered.
 * Any gateway completes a pending move. Thread-safe.
 */
public final class FlowAliases {
  private static final String ALIASES = "flow-aliases";
  private static final int MAX_MOVE_COUNT = 10_000;

  /** The first move also covers all windows before its {@code firstWindow}. */
  public record Move(long version, long firstWindow, long setTime, String user) {}

  /**
   * A move that is not yet in the history.
   *
   * @param replacedFlowId if set, the move starts after this flow's published windows
   * @param lastWindow a move that would start after it is dropped
   */
  public record PendingMove(Move move, @Nullable ContentHash replacedFlowId, long lastWindow) {}

  record History(String alias, List<Move> moves, @Nullable PendingMove pendingMove) {}

  private final CatalogClient catalog;
  private final FlowClient flows;

  FlowAliases(CatalogClient catalog, FlowClient flows) {
    this.flows = flows;
    this.catalog = catalog;
  }

  /** Returns the moves of an alias, oldest first, or fails with {@code NOT_FOUND}. */
  public List<Move> getMoves(FlowReference alias) {
    return readCompleteEntry(createKey(alias.flow(), alias.selector()))
        .map(entry -> decodeHistory(entry).moves())
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "Flow %s:%s has no alias '%s'; set it with 'fenceline flow alias'"
                    .formatted(alias.flow().owner(), alias.flow().name(), alias.selector())));
  }

  List<History> listHistories(FlowApi.NamedFlow flow) {
    String prefix = createKey(flow, "");
    // A further slash belongs to the name of another flow.
    return catalog.listEntries(ALIASES, prefix).stream()
        .filter(entry -> entry.key().indexOf('/', prefix.length()) < 0)
        .map(entry -> decodeHistory(readCompleteEntry(entry.key()).orElse(entry)))
        .toList();
  }

  /** Appends the move that {@code planner} derives from the last, unless it returns that one. */
  public Move moveAlias(
      FlowApi.NamedFlow flow, String alias, Function<Optional<Move>, PendingMove> planner) {
    String key = createKey(flow, alias);
    while (true) {
      Optional<RegistryEntry> entry = readCompleteEntry(key);
      long entryVersion = entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT);
      var moves = new ArrayList<>(entry.map(each -> decodeHistory(each).moves()).orElse(List.of()));
      PendingMove pending = planner.apply(entry.map(_ -> moves.getLast()));
      Move move = pending.move();
      boolean isRepeat = !moves.isEmpty() && move.equals(moves.getLast());
      Arguments.checkRange(
          "The alias's move count", moves.size() + (isRepeat ? 0 : 1), 1, MAX_MOVE_COUNT);
      if (isRepeat || moves.isEmpty() || pending.replacedFlowId() == null) {
        if (!isRepeat) {
          moves.add(move);
        }
        // A repeat writes too, which fences earlier requests.
        if (writeHistory(key, new History(alias, moves, null), entryVersion)) {
          return move;
        }
      } else if (writeHistory(key, new History(alias, moves, pending), entryVersion)) {
        List<Move> stored = getMoves(new FlowReference(flow, alias));
        if (stored.size() > moves.size() && stored.get(moves.size()).setTime() == move.setTime()) {
          return stored.get(moves.size());
        }
      }
    }
  }

  /** Returns an alias's entry once it has no pending move. */
  private Optional<RegistryEntry> readCompleteEntry(String key) {
    while (true) {
      Optional<RegistryEntry> entry = catalog.findEntry(ALIASES, key);
      History history = entry.map(FlowAliases::decodeHistory).orElse(null);
      if (history == null || history.pendingMove() == null) {
        return entry;
      }
      PendingMove pending = history.pendingMove();
      Move move = pending.move();
      long firstWindow =
          Math.max(
              move.firstWindow(),
              findPublishedEnd(flows, Objects.requireNonNull(pending.replacedFlowId())));
      var moves = new ArrayList<>(history.moves());
      if (firstWindow <= pending.lastWindow()) {
        moves.add(new Move(move.version(), firstWindow, move.setTime(), move.user()));
      }
      writeHistory(key, new History(history.alias(), moves, null), entry.orElseThrow().version());
    }
  }

  /** Returns the window after a flow's last published one. No later default move precedes it. */
  public static long findPublishedEnd(FlowClient flows, ContentHash flowId) {
    return flows.getFlowState(flowId, WindowRange.ALL).gaps().getLast().start();
  }

  /** Returns false if the entry does not have {@code expectedVersion}. */
  private boolean writeHistory(String key, History history, long expectedVersion) {
    return VersionedRecords.compareAndSet(catalog, ALIASES, key, history, expectedVersion);
  }

  private static History decodeHistory(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), History.class);
  }

  private static String createKey(FlowApi.NamedFlow flow, String alias) {
    return flow.owner() + "/" + flow.name() + "/" + alias;
  }
}
