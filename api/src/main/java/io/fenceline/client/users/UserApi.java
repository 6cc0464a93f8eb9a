package io.fenceline.client.users;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that manage users. */
public final class UserApi {
  public record User(String name, List<UserRole> roles, Quota quota) {}

  public record UserName(String name) {}

  public record UserList(List<User> users) {}

  /** A repeat with the same {@code idempotencyKey} returns the same token. */
  public record AddUserRequest(
      String name, List<UserRole> roles, @Nullable Quota quota, @Nullable String idempotencyKey) {}

  /** Empty {@code roles} keep the current ones. */
  public record UpdateUserRequest(String name, List<UserRole> roles, @Nullable Quota quota) {}

  /** A repeat with the same {@code idempotencyKey} returns the same token. */
  public record ReplaceTokenRequest(String name, @Nullable String idempotencyKey) {}

  /** A new token. The cluster stores only its hash. */
  public record Credential(String name, String token) {
    @Override
    public String toString() {
      return "Credential[name=" + name + "]";
    }
  }

  public static final Endpoint<Empty, User> GET_CURRENT_USER =
      Endpoint.get(
          "/v1/whoami", Permission.AUTHENTICATED, "Get the token's user", Empty.class, User.class);

  /** The bytes of one copy of the datasets that a user owns, and of what their runs published. */
  public record Usage(
      String name, long datasetBytes, long resultBytes, @Nullable Long maxStoredBytes) {}

  public record UsageList(List<Usage> users) {}

  public static final Endpoint<Empty, UsageList> LIST_USAGE =
      Endpoint.get(
          "/v1/usage",
          Permission.AUTHENTICATED,
          "Get the caller's stored bytes, or for an admin, every user's",
          Empty.class,
          UsageList.class);

  public static final Endpoint<Empty, UserList> LIST_USERS =
      Endpoint.get("/v1/users", Permission.ADMIN, "List the users", Empty.class, UserList.class);

  public static final Endpoint<UserName, User> GET_USER =
      Endpoint.get("/v1/users/{name}", Permission.ADMIN, "Get a user", UserName.class, User.class);

  public static final Endpoint<AddUserRequest, Credential> ADD_USER =
      Endpoint.post(
          "/v1/users",
          Permission.ADMIN,
          "Add a user and issue a token",
          AddUserRequest.class,
          Credential.class);

  public static final Endpoint<UpdateUserRequest, User> UPDATE_USER =
      Endpoint.post(
          "/v1/users/{name}",
          Permission.ADMIN,
          "Change a user's roles or quota",
          UpdateUserRequest.class,
          User.class);

  public static final Endpoint<ReplaceTokenRequest, Credential> REPLACE_TOKEN =
      Endpoint.post(
          "/v1/users/{name}/token",
          Permission.ADMIN,
          "Issue a new token and revoke the old one",
          ReplaceTokenRequest.class,
          Credential.class);

  public static final Endpoint<UserName, Empty> REMOVE_USER =
      Endpoint.delete(
          "/v1/users/{name}",
          Permission.ADMIN,
          "Remove a user; their runs and results stay",
          UserName.class,
          Empty.class);

  private UserApi() {}
}
