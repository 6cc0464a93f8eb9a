package io.fenceline.gateway.http;

import io.fenceline.client.http.Permission;
import io.fenceline.client.users.Quota;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Set;

/** An authenticated user. */
public record Principal(String name, Set<Permission> permissions, Quota quota) {
  static final Principal ANONYMOUS =
      new Principal("(anonymous)", Set.of(), Quota.UNSET.withMaxConcurrentRequests(256));

  public boolean hasPermission(Permission permission) {
    return permissions.contains(permission);
  }

  public boolean isAdmin() {
    return hasPermission(Permission.ADMIN);
  }

  /** Refuses anyone but {@code owner} and administrators. {@code resource} is for the message. */
  public void checkOwnerOrAdmin(String owner, String resource) {
    if (!name.equals(owner) && !isAdmin()) {
      throw new FencelineException(
          ErrorCode.PERMISSION_DENIED,
          "%s belongs to user %s; user %s is neither its owner nor an admin"
              .formatted(resource, owner, name));
    }
  }
}
