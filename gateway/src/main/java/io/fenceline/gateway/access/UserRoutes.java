package io.fenceline.gateway.access;

import static io.fenceline.gateway.http.Arguments.checkArgument;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserApi.Credential;
import io.fenceline.client.users.UserApi.User;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.Authenticator;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.RegistryEntry;
import io.fenceline.rpc.transport.ClusterSecret;
import java.util.EnumSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Manages the users in the catalog. The built-in user {@code admin} is not among them: its token is
 * a file on each gateway, so that it works while the catalog is unavailable.
 */
public final class UserRoutes implements RouteGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(UserRoutes.class);
  private static final String NAMESPACE = "users";
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_.-]{0,63}");
  private static final Quota DEFAULT_QUOTA = new Quota(1_000, 100, 1_000, 256);

  private final CatalogClient catalog;
  private final ClusterSecret secret;
  private final UserAccount admin;
  private final Authenticator authenticator;

  public UserRoutes(ClusterClients cluster, String adminToken) {
    catalog = cluster.catalog();
    secret = cluster.node().getCredentials().secret();
    admin =
        new UserAccount("admin", List.of(UserRole.ADMIN), Quota.UNSET, ContentHash.of(adminToken));
    authenticator =
        new TokenAuthenticator(admin, this::listAccounts, cluster.node().getTimeSource());
  }

  public Authenticator getAuthenticator() {
    return authenticator;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(UserApi.GET_CURRENT_USER, (call, _) -> getUser(call.getPrincipal().name()));
    router.add(UserApi.GET_USER, (_, request) -> getUser(request.name()));
    router.add(
        UserApi.LIST_USERS,
        (_, _) ->
            new UserApi.UserList(
                Stream.concat(Stream.of(admin), listAccounts().stream())
                    .map(UserAccount::toUser)
                    .toList()));
    router.add(UserApi.ADD_USER, this::addUser);
    router.add(UserApi.UPDATE_USER, this::updateUser);
    router.add(UserApi.REPLACE_TOKEN, this::replaceToken);
    router.add(UserApi.REMOVE_USER, this::removeUser);
  }

  private List<UserAccount> listAccounts() {
    return catalog.listEntries(NAMESPACE, "").stream().map(UserRoutes::decodeAccount).toList();
  }

  private User getUser(String name) {
    return (name.equals(admin.name()) ? admin : decodeAccount(getEntry(name))).toUser();
  }

  private Credential addUser(HttpCall call, UserApi.AddUserRequest request) {
    String name = request.name();
    checkName(name);
    checkArgument(!request.roles().isEmpty(), "A user needs at least one role");
    Credential credential = issueToken("first", name, request.idempotencyKey());
    var account =
        new UserAccount(
            name,
            sortRoles(request.roles()),
            mergeQuota(DEFAULT_QUOTA, request.quota()),
            ContentHash.of(credential.token()));
    if (VersionedRecords.putIfAbsent(catalog, NAMESPACE, name, account)) {
      LOGGER.info("User {} added {}", call.getPrincipal().name(), account.toUser());
    } else if (!decodeAccount(getEntry(name)).equals(account)) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS, "User %s already exists".formatted(name));
    }
    return credential;
  }

  private User updateUser(HttpCall call, UserApi.UpdateUserRequest request) {
    RegistryEntry entry = getEntry(request.name());
    UserAccount current = decodeAccount(entry);
    List<UserRole> roles = request.roles().isEmpty() ? current.roles() : sortRoles(request.roles());
    var account =
        new UserAccount(
            current.name(),
            roles,
            mergeQuota(current.quota(), request.quota()),
            current.tokenHash());
    saveAccount(call, account, entry.version());
    return account.toUser();
  }

  private Credential replaceToken(HttpCall call, UserApi.ReplaceTokenRequest request) {
    RegistryEntry entry = getEntry(request.name());
    UserAccount current = decodeAccount(entry);
    Credential credential = issueToken("replacement", current.name(), request.idempotencyKey());
    saveAccount(
        call,
        new UserAccount(
            current.name(), current.roles(), current.quota(), ContentHash.of(credential.token())),
        entry.version());
    return credential;
  }

  private Empty removeUser(HttpCall call, UserApi.UserName request) {
    checkName(request.name());
    catalog.call(new CatalogCommand.DeleteEntry(NAMESPACE, request.name()));
    LOGGER.info("User {} removed user {}", call.getPrincipal().name(), request.name());
    return new Empty();
  }

  /**
   * Derives the token from the key, so that a repeat after a lost response returns the same one.
   * {@code purpose} makes a replacement differ from the first token even under one key.
   */
  private Credential issueToken(String purpose, String name, @Nullable String idempotencyKey) {
    String message =
        String.join(
            "\n", "user token", purpose, name, IdempotencyKeys.getOrGenerate(idempotencyKey));
    return new Credential(name, secret.signMessage(message).toString());
  }

  private void saveAccount(HttpCall call, UserAccount account, long expectedVersion) {
    catalog.putEntry(NAMESPACE, account.name(), VersionedRecords.encode(account), expectedVersion);
    LOGGER.info("User {} saved {}", call.getPrincipal().name(), account.toUser());
  }

  private RegistryEntry getEntry(String name) {
    checkName(name);
    return catalog
        .findEntry(NAMESPACE, name)
        .orElseThrow(() ->
            new FencelineException(ErrorCode.NOT_FOUND, "User %s does not exist".formatted(name)));
  }

  private void checkName(String name) {
    checkArgument(
        NAME.matcher(name).matches(), "User name '%s' must match %s".formatted(name, NAME));
    checkArgument(
        !name.equals(admin.name()),
        "User admin is built in. To change its token, replace the token file and restart the gateways");
  }

  private static UserAccount decodeAccount(RegistryEntry entry) {
    return VersionedRecords.decode(entry.value(), UserAccount.class);
  }

  private static List<UserRole> sortRoles(List<UserRole> roles) {
    return List.copyOf(EnumSet.copyOf(roles));
  }

  private static Quota mergeQuota(Quota current, @Nullable Quota update) {
    return update == null
        ? current
        : new Quota(
            mergeLimit(
                "max_active_runs",
                current.maxActiveRuns(),
                update.maxActiveRuns(),
                Integer.MAX_VALUE),
            mergeLimit(
                "max_live_streams",
                current.maxLiveStreams(),
                update.maxLiveStreams(),
                Integer.MAX_VALUE),
            mergeLimit(
                "max_requests_per_second",
                current.maxRequestsPerSecond(),
                update.maxRequestsPerSecond(),
                1_000_000),
            mergeLimit(
                "max_concurrent_requests",
                current.maxConcurrentRequests(),
                update.maxConcurrentRequests(),
                Integer.MAX_VALUE));
  }

  private static @Nullable Integer mergeLimit(
      String name, @Nullable Integer current, @Nullable Integer update, int max) {
    if (update == null) {
      return current;
    }
    Arguments.checkRange(name, update, 1, max);
    return update;
  }
}
