package io.fenceline.gateway.access;

import io.fenceline.core.ContentHash;
import io.fenceline.transport.ClusterSecret;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A token, derived from the request that issued it and from a random salt.
 *
 * <p>Invariant: only the salt of a user's current token is stored. So a repeated request can derive
 * that token again, but no request can derive a revoked one.
 */
record UserToken(String text, @Nullable String salt) {
  /** {@code purpose} makes a replacement differ from the first token even under one key. */
  record Request(String purpose, String userName, String idempotencyKey) {
    UserToken issueToken(ClusterSecret secret) {
      return deriveToken(secret, UUID.randomUUID().toString());
    }

    /** {@code salt} is null for a token that was issued by release 0.3.0 or earlier. */
    UserToken deriveToken(ClusterSecret secret, @Nullable String salt) {
      String message = salt == null ? formatMessage() : salt + "\n" + formatMessage();
      return new UserToken(secret.signMessage(message).toString(), salt);
    }

    ContentHash computeHash() {
      return ContentHash.of(formatMessage());
    }

    private String formatMessage() {
      return String.join("\n", "user token", purpose, userName, idempotencyKey);
    }
  }

  ContentHash computeHash() {
    return ContentHash.of(text);
  }
}
