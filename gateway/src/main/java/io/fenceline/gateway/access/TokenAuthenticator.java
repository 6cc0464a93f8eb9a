package io.fenceline.gateway.access;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Authenticator;
import io.fenceline.gateway.http.Principal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates against a copy of the user table.
 *
 * <p>Invariant: a token is accepted only by a copy that is at most {@link #MAX_AGE_NANOS} older
 * than the request, and refused only by one that is newer than the request. So a new token works at
 * once on every gateway, and a revoked one stops within 2 seconds. One load runs at a time, which
 * bounds the load that invalid tokens can put on the catalog. Thread-safe.
 */
final class TokenAuthenticator implements Authenticator {
  static final long MAX_AGE_NANOS = 2 * Times.SECOND;

  private record Load(long startNanos, CompletableFuture<Map<ContentHash, Principal>> users) {}

  private final UserAccount admin;
  private final Supplier<List<UserAccount>> accountLoader;
  private final TimeSource timeSource;
  private @Nullable Load newestLoad;

  TokenAuthenticator(
      UserAccount admin, Supplier<List<UserAccount>> accountLoader, TimeSource timeSource) {
    this.admin = admin;
    this.accountLoader = accountLoader;
    this.timeSource = timeSource;
  }

  @Override
  public Principal authenticate(String token) {
    ContentHash tokenHash = ContentHash.of(token);
    if (tokenHash.equals(admin.tokenHash())) {
      return admin.toPrincipal();
    }
    return searchUsers(users -> Optional.ofNullable(users.get(tokenHash)))
        .orElseThrow(
            () -> new FencelineException(ErrorCode.UNAUTHENTICATED, "The token is not valid"));
  }

  /** Returns the user {@code name} if {@code isExpectedHash} accepts the hash of their token. */
  Optional<Principal> findUser(String name, Predicate<ContentHash> isExpectedHash) {
    if (name.equals(admin.name())) {
      return Optional.of(admin.toPrincipal()).filter(_ -> isExpectedHash.test(admin.tokenHash()));
    }
    return searchUsers(users ->
        users.entrySet().stream()
            .filter(user -> user.getValue().name().equals(name))
            .filter(user -> isExpectedHash.test(user.getKey()))
            .map(Map.Entry::getValue)
            .findAny());
  }

  private Optional<Principal> searchUsers(
      Function<Map<ContentHash, Principal>, Optional<Principal>> search) {
    long requestNanos = timeSource.getMonotonicNanos();
    return search
        .apply(getUsers(requestNanos - MAX_AGE_NANOS))
        .or(() -> search.apply(getUsers(requestNanos)));
  }

  private Map<ContentHash, Principal> getUsers(long minStartNanos) {
    while (true) {
      Load load = getOrStartLoad(minStartNanos);
      Map<ContentHash, Principal> users = Futures.await(load.users());
      if (load.startNanos() >= minStartNanos) {
        return users;
      }
    }
  }

  private synchronized Load getOrStartLoad(long minStartNanos) {
    if (newestLoad == null
        || newestLoad.users().isCompletedExceptionally()
        || (newestLoad.users().isDone() && newestLoad.startNanos() < minStartNanos)) {
      newestLoad =
          new Load(
              timeSource.getMonotonicNanos(),
              CompletableFuture.supplyAsync(this::loadUsers, Thread::startVirtualThread));
    }
    return newestLoad;
  }

  private Map<ContentHash, Principal> loadUsers() {
    return accountLoader.get().stream()
        .collect(Collectors.toMap(UserAccount::tokenHash, UserAccount::toPrincipal));
  }
}
