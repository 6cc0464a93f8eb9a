package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * Separates a cluster from the images that were taken before its last renewal. Only nodes with
 * equal identities connect.
 *
 * @param text 16 random hexadecimal digits for each renewal, oldest first
 */
public record ClusterIdentity(String text) {
  public static final ClusterIdentity INITIAL = new ClusterIdentity("");

  public ClusterIdentity {
    if (text.length() % 16 != 0 || !text.matches("[0-9a-f]*")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "identity='%s' was not written by `cluster renew-identity`".formatted(text));
    }
  }

  public ClusterIdentity createSuccessor() {
    return new ClusterIdentity(text + HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
  }

  /** Returns whether {@code other} results from one or more renewals of this identity. */
  public boolean precedes(ClusterIdentity other) {
    return other.text.startsWith(text) && !equals(other);
  }
}
