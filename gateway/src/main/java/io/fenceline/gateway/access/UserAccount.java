package io.fenceline.gateway.access;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.http.Permission;
import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.ContentHash;
import io.fenceline.gateway.http.Principal;
import io.fenceline.protocol.catalog.UserTokenEpochs;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A user as the catalog stores it.
 *
 * @param replacementHashes identify the last requests that replaced the token, oldest first
 * @param tokenEpoch the {@link UserTokenEpochs#current} in which the token was issued, or -1 once a
 *     renewal of the identity has voided it
 * @param tokenIdentity the cluster's identity when the token was issued, or null before the first
 *     renewal
 */
record UserAccount(
    String name,
    List<UserRole> roles,
    Quota quota,
    ContentHash tokenHash,
    @Nullable String tokenSalt,
    List<ContentHash> replacementHashes,
    long tokenEpoch,
    @Nullable String tokenIdentity) {
  private static final int RETAINED_REPLACEMENT_COUNT = 100;
  private static final long VOID_EPOCH = -1;

  UserAccount {
    replacementHashes = List.copyOf(requireNonNullElse(replacementHashes, List.of()));
  }

  UserAccount(String name, List<UserRole> roles, Quota quota, ContentHash tokenHash) {
    this(name, roles, quota, tokenHash, null, List.of(), 0, null);
  }

  UserAccount withSettings(List<UserRole> newRoles, Quota newQuota) {
    return new UserAccount(
        name,
        newRoles,
        newQuota,
        tokenHash,
        tokenSalt,
        replacementHashes,
        tokenEpoch,
        tokenIdentity);
  }

  UserAccount withReplacement(
      UserToken token, ContentHash requestHash, long epoch, @Nullable String identity) {
    List<ContentHash> hashes = new ArrayList<>(replacementHashes);
    hashes.add(requestHash);
    if (hashes.size() > RETAINED_REPLACEMENT_COUNT) {
      hashes.removeFirst();
    }
    return new UserAccount(
        name, roles, quota, token.computeHash(), token.salt(), hashes, epoch, identity);
  }

  /** Returns this account with a token that no epoch accepts. */
  UserAccount withVoidToken() {
    return new UserAccount(
        name, roles, quota, tokenHash, tokenSalt, replacementHashes, VOID_EPOCH, tokenIdentity);
  }

  /** Tells whether only {@code identity}, which no backup has, voids the token. */
  boolean isVoidedOnlyBy(String identity) {
    return tokenEpoch != VOID_EPOCH && !identity.equals(tokenIdentity);
  }

  /** A restored cluster has no {@code identity}, so only its epochs decide. */
  boolean hasValidToken(UserTokenEpochs epochs, @Nullable String identity) {
    return tokenEpoch >= epochs.minValid() && (identity == null || identity.equals(tokenIdentity));
  }

  UserApi.User toUser() {
    return new UserApi.User(name, roles, quota);
  }

  Principal toPrincipal() {
    Set<Permission> permissions = EnumSet.noneOf(Permission.class);
    roles.forEach(role -> permissions.addAll(role.getPermissions()));
    return new Principal(name, permissions, quota);
  }
}
