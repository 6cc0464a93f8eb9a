package io.fenceline.gateway.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.flow.FlowDefinition;
import io.fenceline.gateway.http.Caller;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteFilter;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides who may use a dataset. As a filter, it guards every endpoint with a dataset in its path:
 * one that needs READ reads it, and any other changes it. Thread-safe.
 */
public final class DatasetGuard implements RouteFilter {
  private final CatalogClient catalog;
  private final AccessCache recentAccess;
  private final Cache<ContentHash, Set<String>> sourceNamesByFlowId =
      Caffeine.newBuilder().maximumSize(10_000).build();

  public DatasetGuard(CatalogClient catalog) {
    this.catalog = catalog;
    recentAccess =
        new AccessCache(name -> catalog.find(new CatalogQuery.GetAccess(name)), TimeSource.SYSTEM);
  }

  public static Author createAuthor(HttpCall call, boolean makesPrivate) {
    Principal user = call.getPrincipal();
    return new Author(user.name(), user.isAdmin(), makesPrivate);
  }

  @Override
  public void filterRequest(Endpoint<?, ?> endpoint, HttpCall call, Record request, Chain chain)
      throws IOException {
    String name = call.getPathParameters().get("dataset");
    if (name == null || call.getPrincipal().isAdmin()) {
      chain.proceed();
      return;
    }
    String user = call.getPrincipal().name();
    if (endpoint.permission() == Permission.READ) {
      recentAccess.loadAccess(name).ifPresent(access -> access.checkReader(user));
    } else if (!endpoint.equals(DatasetApi.CHANGE_ACCESS)
        && !(endpoint.equals(FeedApi.APPEND)
            && recentAccess.getAccess(name).filter(access -> access.canWrite(user)).isPresent())) {
      checkWriter(call, name);
    }
    chain.proceed();
  }

  /** Accepts a dataset that does not exist: the catalog checks the command that creates it. */
  public void checkWriter(HttpCall call, String name) {
    recentAccess
        .loadAccess(name)
        .ifPresent(access -> access.checkWriter(createAuthor(call, false)));
  }

  /**
   * Applies {@code --private} to a request that has no commit which would. Fails if the dataset
   * does not exist, because a later request would create it public.
   */
  public static void makePrivate(CatalogClient catalog, Author author, String name) {
    DatasetAccess access =
        catalog
            .find(new CatalogQuery.GetAccess(name))
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.INVALID_ARGUMENT,
                    "There are no rows, so dataset '%s' was not created, and --private cannot take effect. Pass --private to the first import that has rows, or to `feed send`"
                        .formatted(name)));
    if (!access.isPrivate()) {
      catalog.call(
          new CatalogCommand.ChangeAccess(
              name, author, null, true, List.of(), List.of(), List.of()));
    }
  }

  /**
   * Returns a test of whether {@code user} may read the results of a run. It reads the grants once,
   * at its first use. Not thread-safe.
   */
  public Predicate<RunStatus> createResultTest(Principal user, Function<RunId, RunSpec> getSpec) {
    Map<Principal, Set<String>> unreadableNames = new HashMap<>();
    return run -> {
      Set<String> names = unreadableNames.computeIfAbsent(user, _ -> findUnreadable(user).keySet());
      return names.isEmpty()
          || Collections.disjoint(
              names,
              sourceNamesByFlowId.get(
                  run.flowId(), _ -> listSourceNames(getSpec.apply(run.runId()))));
    };
  }

  private static Set<String> listSourceNames(RunSpec spec) {
    return FlowDefinition.decode(spec.flow().definition()).listSourceNames();
  }

  /** Refuses a user who may not read the dataset, now and while {@code call} lasts. */
  public void checkReader(HttpCall call, String name) {
    Principal user = call.getPrincipal();
    if (!user.isAdmin()) {
      recentAccess.loadAccess(name).ifPresent(access -> access.checkReader(user.name()));
      call.addAccessCheck(() -> recheckReader(name, user.name()));
    }
  }

  /** Returns a check that throws for the name of a dataset that {@code user} may not read. */
  public Consumer<String> createReadCheck(Principal user) {
    Map<String, DatasetAccess> unreadable = findUnreadable(user);
    return name ->
        Optional.ofNullable(unreadable.get(name))
            .ifPresent(access -> access.checkReader(user.name()));
  }

  /** Returns the datasets that {@code user} may not read, by name. */
  public Map<String, DatasetAccess> findUnreadable(Principal user) {
    return user.isAdmin()
        ? Map.of()
        : catalog.call(new CatalogQuery.ListAccess(true)).stream()
            .filter(access -> !access.canRead(user.name()))
            .collect(Collectors.toMap(DatasetAccess::name, Function.identity()));
  }

  /** Refuses the results of a run that read a private dataset, now and while {@code call} lasts. */
  public void checkResultReader(Caller call, Supplier<RunSpec> getSpec) {
    startResultCheck(call, getSpec).run();
  }

  /** Starts the reads of {@link #checkResultReader} at once, and returns the rest of it. */
  public Runnable startResultCheck(Caller call, Supplier<RunSpec> getSpec) {
    Principal user = call.getPrincipal();
    if (user.isAdmin()) {
      return () -> {};
    }
    Future<Set<String>> sourceNames = Futures.startAsync(() -> listSourceNames(getSpec.get()));
    Future<Consumer<String>> readCheck = Futures.startAsync(() -> createReadCheck(user));
    return () -> {
      Set<String> names = Futures.await(sourceNames);
      names.forEach(Futures.await(readCheck));
      call.addAccessCheck(() -> names.forEach(name -> recheckReader(name, user.name())));
    };
  }

  /** Only the catalog refuses a reader, because the cache can precede the reader's grant. */
  private void recheckReader(String name, String user) {
    if (recentAccess.getAccess(name).filter(access -> !access.canRead(user)).isPresent()) {
      recentAccess.loadAccess(name).ifPresent(access -> access.checkReader(user));
    }
  }
}
