package io.fenceline.transport;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The key that all nodes of a cluster share. It signs handshakes and receipts. */
public final class ClusterSecret {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int MIN_LENGTH = 32;

  /** Holds the key, and is only cloned. A new instance would cost more than a signature. */
  private final Mac prototype;

  public ClusterSecret(String text) {
    if (text.length() < MIN_LENGTH) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The cluster secret has %d characters; the minimum is %d"
              .formatted(text.length(), MIN_LENGTH));
    }
    try {
      prototype = Mac.getInstance(ALGORITHM);
      prototype.init(new SecretKeySpec(text.getBytes(StandardCharsets.UTF_8), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("The JDK lacks " + ALGORITHM, e);
    }
    // The first update hashes the padded key, which the clones then need not repeat.
    prototype.update(new byte[0]);
  }

  /** Returns 256 random bits as text, for a cluster secret or a user's token. */
  public static String generateText() {
    byte[] bytes = new byte[32];
    new SecureRandom().nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  public ContentHash signMessage(String message) {
    try {
      var mac = (Mac) prototype.clone();
      return ContentHash.fromBytes(mac.doFinal(message.getBytes(StandardCharsets.UTF_8)));
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("The provider of %s cannot clone".formatted(ALGORITHM), e);
    }
  }
}
