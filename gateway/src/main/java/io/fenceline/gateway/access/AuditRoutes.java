package io.fenceline.gateway.access;

import io.fenceline.client.users.AuditApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.catalog.AuditEntry;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lists the recorded changes. */
public final class AuditRoutes implements RouteGroup {
  private static final Set<String> DATASET_ACTIONS =
      Set.of(
          "import",
          "feed",
          "seal",
          "open",
          "close",
          "hold",
          "revert",
          "grant",
          "model",
          "kafka add",
          "kafka resume",
          "kafka remove");

  private final CatalogClient catalog;

  public AuditRoutes(CatalogClient catalog) {
    this.catalog = catalog;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(AuditApi.LIST_CHANGES, (call, request) -> listChanges(call.getPrincipal(), request));
  }

  private AuditApi.ChangeList listChanges(Principal caller, AuditApi.ListChangesRequest request) {
    int limit = Arguments.resolveLimit(request.limit());
    long beforeTime = Arguments.toNanos(request.before(), Long.MAX_VALUE);
    return new AuditApi.ChangeList(
        Stream.iterate(
                readPage(caller.isAdmin() ? beforeTime : Long.MAX_VALUE),
                page -> !page.isEmpty(),
                page -> readPage(page.getLast().time()))
            .flatMap(List::stream)
            .filter(selectVisible(caller))
            .filter(entry -> entry.time() < beforeTime)
            .filter(entry -> request.user() == null || request.user().equals(entry.user()))
            .filter(entry -> request.action() == null || request.action().equals(entry.action()))
            .filter(entry -> request.target() == null || entry.targets().contains(request.target()))
            .limit(limit)
            .map(AuditRoutes::describeEntry)
            .toList());
  }

  /**
   * Users see their own changes, and those of the datasets that they may change. The predicate must
   * get all entries, newest first: those before a removal of the caller's name are another user's.
   */
  private Predicate<AuditEntry> selectVisible(Principal caller) {
    if (caller.isAdmin()) {
      return _ -> true;
    }
    Set<String> writableNames =
        catalog.call(new CatalogQuery.ListAccess(false)).stream()
            .filter(access -> access.canWrite(caller.name()))
            .map(DatasetAccess::name)
            .collect(Collectors.toSet());
    var isBeforeRemoval = new AtomicBoolean();
    return entry -> {
      if (entry.action().equals("user remove") && entry.targets().contains(caller.name())) {
        isBeforeRemoval.set(true);
      }
      return (entry.user().equals(caller.name()) && !isBeforeRemoval.get())
          || (DATASET_ACTIONS.contains(entry.action())
              && entry.targets().stream().anyMatch(writableNames::contains));
    };
  }

  private List<AuditEntry> readPage(long beforeTime) {
    return catalog.call(new CatalogQuery.ListAuditEntries(beforeTime));
  }

  private static AuditApi.Change describeEntry(AuditEntry entry) {
    return new AuditApi.Change(
        Times.toInstant(entry.time()),
        entry.user(),
        entry.action(),
        entry.targets(),
        entry.request(),
        entry.outcome());
  }
}
