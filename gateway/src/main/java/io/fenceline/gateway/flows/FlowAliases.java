package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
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
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the history of each alias as one registry entry.
 *
 * <p>Invariant: moves are only appended, and their first windows do not decrease. A move that
 * follows the published windows is first stored as pending, and no reader gets the moves until it
 * is complete. The gate is read after that, so it has every window that the alias has delivered.
 * Any gateway completes a pending move.
 *
 * <p>A restore or forced recovery can keep a move and lose its version's runs. The first reader
 * deletes that move, so that it cannot take effect when the version runs again. Thread-safe.
 */
public final class FlowAliases {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlowAliases.class);
  private static final String ALIASES = "flow-aliases";
  private static final int MAX_MOVE_COUNT = 10_000;
  private static final int MAX_CACHED_BYTE_COUNT = 4 << 20;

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

  /** Each subscriber reads its alias's entry for each window, and shares the decoded moves. */
  private static final LoadingCache<ByteBuffer, History> HISTORIES =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_BYTE_COUNT)
          .weigher((ByteBuffer bytes, History _) -> bytes.remaining())
          .build(FlowAliases::decodeBytes);

  private final CatalogClient catalog;
  private final FlowClient flows;
  private final BiPredicate<FlowApi.NamedFlow, Long> hasRun;

  /** {@code hasRun} tells whether a version of a flow has a run. */
  FlowAliases(
      CatalogClient catalog, FlowClient flows, BiPredicate<FlowApi.NamedFlow, Long> hasRun) {
    this.hasRun = hasRun;
    this.flows = flows;
    this.catalog = catalog;
  }

  /**
   * Returns the moves of an alias, oldest first, or fails with {@code NOT_FOUND}.
   *
   * @param firstWindow the versions of the moves that end before it are not checked for runs
   * @param earlierResult a result of this method, whose versions are not checked again
   */
  public List<Move> getMoves(FlowReference alias, long firstWindow, List<Move> earlierResult) {
    return readMoves(
        alias,
        moves ->
            moves.equals(earlierResult)
                ? List.of()
                : moves.subList(findMoveIndex(moves, firstWindow), moves.size()));
  }

  /** Returns the index of the move that covers {@code window}, or 0 if there are no moves. */
  public static int findMoveIndex(List<Move> moves, long window) {
    int index = Math.max(0, moves.size() - 1);
    while (index > 0 && moves.get(index).firstWindow() > window) {
      index--;
    }
    return index;
  }

  /**
   * Returns the last move of an alias with the first window that it covers, or fails with {@code
   * NOT_FOUND}.
   */
  Move getLastMove(FlowReference alias) {
    List<Move> moves = readMoves(alias, FlowAliases::selectLastMove);
    Move last = moves.getLast();
    return moves.size() > 1
        ? last
        : new Move(last.version(), WindowRange.ALL.start(), last.setTime(), last.user());
  }

  private static List<Move> selectLastMove(List<Move> moves) {
    return moves.isEmpty() ? moves : List.of(moves.getLast());
  }

  private List<Move> readMoves(FlowReference alias, UnaryOperator<List<Move>> selectCheckedMoves) {
    return readCheckedEntry(alias, selectCheckedMoves)
        .map(entry -> decodeHistory(entry).moves())
        .filter(moves -> !moves.isEmpty())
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
        .map(entry -> new FlowReference(flow, entry.key().substring(prefix.length())))
        .flatMap(alias -> readCheckedEntry(alias, UnaryOperator.identity()).stream())
        .map(FlowAliases::decodeHistory)
        .filter(history -> !history.moves().isEmpty())
        .toList();
  }

  /** Appends the move that {@code planner} derives from the last, unless it returns that one. */
  public Move moveAlias(
      FlowApi.NamedFlow flow, String alias, Function<Optional<Move>, PendingMove> planner) {
    String key = createKey(flow, alias);
    var reference = new FlowReference(flow, alias);
    while (true) {
      Optional<RegistryEntry> entry = readCheckedEntry(reference, FlowAliases::selectLastMove);
      long entryVersion = entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT);
      var moves = new ArrayList<>(entry.map(each -> decodeHistory(each).moves()).orElse(List.of()));
      PendingMove pending = planner.apply(selectLastMove(moves).stream().findAny());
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
        List<Move> stored = readMoves(reference, _ -> List.of());
        if (stored.size() > moves.size() && stored.get(moves.size()).setTime() == move.setTime()) {
          return stored.get(moves.size());
        }
      }
    }
  }

  /** Returns an alias's complete entry once the version of each selected move has a run. */
  private Optional<RegistryEntry> readCheckedEntry(
      FlowReference alias, UnaryOperator<List<Move>> selectCheckedMoves) {
    String key = createKey(alias.flow(), alias.selector());
    while (true) {
      Optional<RegistryEntry> entry = readCompleteEntry(key);
      List<Move> moves = entry.map(each -> decodeHistory(each).moves()).orElse(List.of());
      List<Long> lostVersions =
          selectCheckedMoves.apply(moves).stream()
              .map(Move::version)
              .distinct()
              .filter(version -> !hasRun.test(alias.flow(), version))
              .toList();
      if (lostVersions.isEmpty()) {
        return entry;
      }
      LOGGER.warn(
          "Deleting the moves of {} to versions {}, whose runs are lost", alias, lostVersions);
      List<Move> keptMoves =
          moves.stream().filter(move -> !lostVersions.contains(move.version())).toList();
      writeHistory(
          key, new History(alias.selector(), keptMoves, null), entry.orElseThrow().version());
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
    return HISTORIES.get(ByteBuffer.wrap(entry.value()));
  }

  private static History decodeBytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.duplicate().get(bytes);
    return VersionedRecords.decode(bytes, History.class);
  }

  private static String createKey(FlowApi.NamedFlow flow, String alias) {
    return flow.owner() + "/" + flow.name() + "/" + alias;
  }
}
