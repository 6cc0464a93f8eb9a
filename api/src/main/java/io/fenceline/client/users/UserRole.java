package io.fenceline.client.users;

import io.fenceline.client.http.Permission;
import java.util.Set;

/** A named set of permissions. A user has the permissions of all their roles. */
public enum UserRole {
  READER,
  ANALYST,
  PRODUCER,
  OPERATOR_AUTHOR,
  ADMIN;

  public Set<Permission> getPermissions() {
    return switch (this) {
      case READER -> Set.of(Permission.READ);
      case ANALYST -> Set.of(Permission.READ, Permission.RUN, Permission.IMPORT);
      case PRODUCER -> Set.of(Permission.FEED, Permission.IMPORT);
      case OPERATOR_AUTHOR -> Set.of(Permission.UPLOAD_OPERATORS);
      case ADMIN -> Set.of(Permission.values());
    };
  }
}
