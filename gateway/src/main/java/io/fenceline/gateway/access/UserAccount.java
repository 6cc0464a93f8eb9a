package io.fenceline.gateway.access;

import io.fenceline.client.http.Permission;
import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.ContentHash;
import io.fenceline.gateway.http.Principal;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** A user as the catalog stores it. */
record UserAccount(String name, List<UserRole> roles, Quota quota, ContentHash tokenHash) {
  UserApi.User toUser() {
    return new UserApi.User(name, roles, quota);
  }

  Principal toPrincipal() {
    Set<Permission> permissions = EnumSet.noneOf(Permission.class);
    roles.forEach(role -> permissions.addAll(role.getPermissions()));
    return new Principal(name, permissions, quota);
  }
}
