package io.fenceline.gateway.flows;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Stores the history of each alias as one registry entry.
 *
 * <p>Invariant: moves are only appended, and their first windows do not decrease. Thread-safe.
 */
public final class FlowAliases {
  private static final String ALIASES = "flow-aliases";
  private static final int MAX_MOVE_COUNT = 10_000;

  /** The first move also covers all windows before its {@code firstWindow}. */
  public record Move(long version, long firstWindow, long setTime, String user) {}

  record History(String alias, List<Move> moves) {}

  private final CatalogClient catalog;

  FlowAliases(CatalogClient catalog) {
    this.catalog = catalog;
  }

  /** Returns the moves of an alias, oldest first, or fails with {@code NOT_FOUND}. */
  public List<Move> getMoves(FlowReference alias) {
    return catalog
        .findEntry(ALIASES, createKey(alias.flow(), alias.selector()))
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
        .map(FlowAliases::decodeHistory)
        .toList();
  }

  /** Appends the move that {@code planner} derives from the last, unless it returns that one. */
  Move moveAlias(FlowApi.NamedFlow flow, String alias, Function<Optional<Move>, Move> planner) {
    String key = createKey(flow, alias);
    while (true) {
      Optional<RegistryEntry> entry = catalog.findEntry(ALIASES, key);
      var moves = new ArrayList<>(entry.map(each -> decodeHistory(each).moves()).orElse(List.of()));
      Move move = planner.apply(entry.map(_ -> moves.getLast()));
      if (!moves.isEmpty() && move.equals(moves.getLast())) {
        return move;
      }
      moves.add(move);
      Arguments.checkRange("The alias's move count", moves.size(), 1, MAX_MOVE_COUNT);
      try {
        catalog.putEntry(
            ALIASES,
            key,
            VersionedRecords.encode(new History(alias, moves)),
            entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT));
        return move;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
          throw e;
        }
      }
    }
  }

  private static History decodeHistory(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), History.class);
  }

  private static String createKey(FlowApi.NamedFlow flow, String alias) {
    return flow.owner() + "/" + flow.name() + "/" + alias;
  }
}
