package io.fenceline.gateway.access;

import static io.fenceline.gateway.http.Arguments.checkArgument;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserApi.Credential;
import io.fenceline.client.users.UserApi.User;
import io.fenceline.client.users.UserRole;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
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
import io.fenceline.gateway.http.UrlSigner;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.catalog.UserTokenEpochs;
import io.fenceline.transport.ClusterSecret;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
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
  private static final Quota DEFAULT_QUOTA = new Quota(1_000, 100, 1_000, 256, null, 600);

  private final CatalogClient catalog;
  private final GateClient gate;
  private final Predicate<String> ownsPlugin;
  private final ClusterSecret secret;
  private final @Nullable String identity;
  private final UserAccount admin;
  private final TokenAuthenticator authenticator;
  private final UrlSigner urlSigner;
  private final PeriodicTask refreshTask;
  private final PeriodicTask voidingTask;

  /** Confined to {@link #voidingTask}. */
  private boolean hasVoidedTokens;

  public UserRoutes(ClusterClients cluster, String adminToken, Predicate<String> ownsPlugin) {
    this.ownsPlugin = ownsPlugin;
    catalog = cluster.catalog();
    gate = cluster.gate();
    secret = cluster.node().getCredentials().secret();
    identity = cluster.node().getConfig().identity();
    admin =
        new UserAccount("admin", List.of(UserRole.ADMIN), Quota.UNSET, ContentHash.of(adminToken));
    authenticator =
        new TokenAuthenticator(admin, this::listValidAccounts, cluster.node().getTimeSource());
    urlSigner = UrlAuthenticator.create(authenticator, cluster.node());
    refreshTask =
        PeriodicTask.start(
            "user-refresh", TokenAuthenticator.REFRESH_CHECK_INTERVAL, authenticator::refreshUsers);
    voidingTask = PeriodicTask.start("void-tokens", Duration.ofSeconds(1), this::voidEarlierTokens);
  }

  @Override
  public void close() {
    refreshTask.close();
    voidingTask.close();
  }

  /**
   * Records a renewal of the identity in the accounts, so that it is part of every later backup.
   */
  private void voidEarlierTokens() {
    if (identity == null || hasVoidedTokens) {
      return;
    }
    boolean isComplete = true;
    for (RegistryEntry entry : catalog.listEntries(NAMESPACE, "")) {
      UserAccount account = decodeAccount(entry);
      if (account.isVoidedOnlyBy(identity)) {
        isComplete &=
            VersionedRecords.compareAndSet(
                catalog, NAMESPACE, entry.key(), account.withVoidToken(), entry.version());
      }
    }
    hasVoidedTokens = isComplete;
  }

  public UrlSigner getUrlSigner() {
    return urlSigner;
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

  /** Fails with {@code NOT_FOUND} unless the user exists. */
  public void checkUserExists(String name) {
    var _ = getUser(name);
  }

  /** Returns no limits for {@code admin} and for a removed user. */
  public Quota findQuota(String name) {
    return catalog
        .findEntry(NAMESPACE, name)
        .map(entry -> decodeAccount(entry).quota())
        .orElse(Quota.UNSET);
  }

  private List<UserAccount> listAccounts() {
    return catalog.listEntries(NAMESPACE, "").stream().map(UserRoutes::decodeAccount).toList();
  }

  /** Reads the epochs last, so that they are at least as new as the accounts. */
  private List<UserAccount> listValidAccounts() {
    List<UserAccount> accounts = listAccounts();
    UserTokenEpochs epochs = getTokenEpochs();
    return accounts.stream().filter(account -> account.hasValidToken(epochs, identity)).toList();
  }

  private UserTokenEpochs getTokenEpochs() {
    return catalog.call(new CatalogQuery.GetUserTokenEpochs());
  }

  private User getUser(String name) {
    return (name.equals(admin.name()) ? admin : decodeAccount(getEntry(name))).toUser();
  }

  private Credential addUser(HttpCall call, UserApi.AddUserRequest request) {
    String name = request.name();
    checkName(name);
    checkArgument(!request.roles().isEmpty(), "A user needs at least one role");
    UserToken.Request tokenRequest = createTokenRequest("first", name, request.idempotencyKey());
    UserToken token = tokenRequest.issueToken(secret);
    var account =
        new UserAccount(
            name,
            sortRoles(request.roles()),
            mergeQuota(DEFAULT_QUOTA, request.quota()),
            token.computeHash(),
            token.salt(),
            List.of(),
            getTokenEpochs().current(),
            identity);
    if (catalog.findEntry(NAMESPACE, name).isEmpty()) {
      checkNameIsUnused(name);
      catalog.call(new CatalogCommand.DeletePreviousOwner(name));
    }
    if (VersionedRecords.putIfAbsent(catalog, NAMESPACE, name, account)) {
      LOGGER.info("User {} added {}", call.getPrincipal().name(), account.toUser());
      return new Credential(name, token.text());
    }
    UserAccount existing = decodeAccount(getEntry(name));
    return findFirstResult(existing, tokenRequest)
        .filter(_ -> existing.toUser().equals(account.toUser()))
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.ALREADY_EXISTS, "User %s already exists".formatted(name)));
  }

  /** Owners and grants are names, so a new user would get those of a removed one. */
  private void checkNameIsUnused(String name) {
    if (!gate.listRuns(name, null, Long.MAX_VALUE, 1).isEmpty() || ownsPlugin.test(name)) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "A removed user named %s owns runs, flow names or plug-ins. Choose another name"
              .formatted(name));
    }
    List<String> datasetNames =
        catalog.call(new CatalogQuery.ListAccess(false)).stream()
            .filter(access -> access.canWrite(name) || access.readers().contains(name))
            .map(DatasetAccess::name)
            .toList();
    if (!datasetNames.isEmpty()) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "A removed user named %s owns or has grants on the datasets %s. Choose another name, or first run `dataset update --owner` or `dataset revoke` on them"
              .formatted(name, datasetNames));
    }
  }

  private User updateUser(HttpCall call, UserApi.UpdateUserRequest request) {
    RegistryEntry entry = getEntry(request.name());
    UserAccount current = decodeAccount(entry);
    List<UserRole> roles = request.roles().isEmpty() ? current.roles() : sortRoles(request.roles());
    UserAccount account = current.withSettings(roles, mergeQuota(current.quota(), request.quota()));
    saveAccount(call, account, entry.version());
    return account.toUser();
  }

  private Credential replaceToken(HttpCall call, UserApi.ReplaceTokenRequest request) {
    RegistryEntry entry = getEntry(request.name());
    UserAccount current = decodeAccount(entry);
    UserToken.Request tokenRequest =
        createTokenRequest("replacement", current.name(), request.idempotencyKey());
    Optional<Credential> firstResult = findFirstResult(current, tokenRequest);
    if (firstResult.isPresent()) {
      return firstResult.get();
    }
    if (current.replacementHashes().contains(tokenRequest.computeHash())) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "This idempotency_key issued a token of user %s that has been revoked. Use a new key"
              .formatted(current.name()));
    }
    UserToken token = tokenRequest.issueToken(secret);
    saveAccount(
        call,
        current.withReplacement(
            token, tokenRequest.computeHash(), getTokenEpochs().current(), identity),
        entry.version());
    return new Credential(current.name(), token.text());
  }

  private Empty removeUser(HttpCall call, UserApi.UserName request) {
    checkName(request.name());
    catalog.call(new CatalogCommand.DeleteEntry(NAMESPACE, request.name()));
    LOGGER.info("User {} removed user {}", call.getPrincipal().name(), request.name());
    return new Empty();
  }

  private static UserToken.Request createTokenRequest(
      String purpose, String name, @Nullable String idempotencyKey) {
    return new UserToken.Request(purpose, name, IdempotencyKeys.getOrGenerate(idempotencyKey));
  }

  /** Returns the account's current token if {@code request} issued it. */
  private Optional<Credential> findFirstResult(UserAccount account, UserToken.Request request) {
    return Optional.of(request.deriveToken(secret, account.tokenSalt()))
        .filter(token -> token.computeHash().equals(account.tokenHash()))
        .filter(_ -> account.hasValidToken(getTokenEpochs(), identity))
        .map(token -> new Credential(account.name(), token.text()));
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
                Integer.MAX_VALUE),
            mergeLimit(
                "max_stored_bytes",
                current.maxStoredBytes(),
                update.maxStoredBytes(),
                Long.MAX_VALUE),
            mergeLimit(
                "max_queue_seconds",
                current.maxQueueSeconds(),
                update.maxQueueSeconds(),
                Integer.MAX_VALUE));
  }

  private static <N extends Number> @Nullable N mergeLimit(
      String name, @Nullable N current, @Nullable N update, long max) {
    if (update == null) {
      return current;
    }
    Arguments.checkRange(name, update.longValue(), 1, max);
    return update;
  }
}
