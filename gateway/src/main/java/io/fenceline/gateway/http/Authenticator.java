package io.fenceline.gateway.http;

/** Maps bearer tokens to users. */
@FunctionalInterface
public interface Authenticator {
  /** Returns the token's user, or throws {@code UNAUTHENTICATED}. */
  Principal authenticate(String token);
}
