package io.fenceline.gateway.access;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Authenticator;
import io.fenceline.gateway.http.Principal;
import java.time.Duration;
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

  private static final long REFRESH_AGE_NANOS = MAX_AGE_NANOS * 5 / 8;
  private static final long REFRESH_DURATION_NANOS = Times.MINUTE;

  /** Leaves a load a quarter of {@link #MAX_AGE_NANOS}. */
  static final Duration REFRESH_CHECK_INTERVAL = Duration.ofNanos(MAX_AGE_NANOS / 8);

  private record Load(long startNanos, CompletableFuture<Map<ContentHash, Principal>> users) {}

  private final UserAccount admin;
  private final Supplier<List<UserAccount>> accountLoader;
  private final TimeSource timeSource;
  private @Nullable Load newestLoad;
  private volatile @Nullable Load completedLoad;
  private volatile @Nullable Long lastRequestNanos;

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

  /** Starts a load before the copy expires, if a request has recently used it. */
  void refreshUsers() {
    Long requestNanos = lastRequestNanos;
    long nowNanos = timeSource.getMonotonicNanos();
    if (requestNanos != null && nowNanos - requestNanos < REFRESH_DURATION_NANOS) {
      var _ = getOrStartLoad(nowNanos - REFRESH_AGE_NANOS);
    }
  }

  private Optional<Principal> searchUsers(
      Function<Map<ContentHash, Principal>, Optional<Principal>> search) {
    long requestNanos = timeSource.getMonotonicNanos();
    lastRequestNanos = requestNanos;
    return search
        .apply(getUsers(requestNanos - MAX_AGE_NANOS))
        .or(() -> search.apply(getUsers(requestNanos)));
  }

  private Map<ContentHash, Principal> getUsers(long minStartNanos) {
    Load completed = completedLoad;
    if (completed != null && completed.startNanos() >= minStartNanos) {
      return completed.users().resultNow();
    }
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
      var load = new Load(timeSource.getMonotonicNanos(), new CompletableFuture<>());
      newestLoad = load;
      load.users().thenRun(() -> completedLoad = load);
      load.users().completeAsync(this::loadUsers, Thread::startVirtualThread);
    }
    return newestLoad;
  }

  private Map<ContentHash, Principal> loadUsers() {
    return accountLoader.get().stream()
        .collect(Collectors.toMap(UserAccount::tokenHash, UserAccount::toPrincipal));
  }
}
