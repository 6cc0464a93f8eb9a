package io.fenceline.client.http;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Generates the keys by which a gateway recognizes a repeated request. */
public final class IdempotencyKeys {
  private IdempotencyKeys() {}

  public static String generateKey() {
    return UUID.randomUUID().toString();
  }

  public static String getOrGenerate(@Nullable String key) {
    return key == null ? generateKey() : key;
  }
}
