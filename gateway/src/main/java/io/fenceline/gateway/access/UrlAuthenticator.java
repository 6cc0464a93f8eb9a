package io.fenceline.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.UrlSigner;
import io.fenceline.transport.ClusterSecret;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Signs URLs with the cluster's secret. A credential is {@code USER~EXPIRY~SIGNATURE}, and its
 * signature covers the hash of the user's token, so it is valid only while that token is.
 * Thread-safe.
 */
record UrlAuthenticator(TokenAuthenticator tokens, ClusterSecret secret, TimeSource timeSource)
    implements UrlSigner {
  private static final Pattern CREDENTIAL = Pattern.compile("([^~]+)~(\\d{1,11})~([0-9a-f]{64})");

  @Override
  public String signUrl(String token, String resource, Instant expireTime) {
    long expiry = expireTime.getEpochSecond();
    return "%s~%d~%s"
        .formatted(
            tokens.authenticate(token).name(),
            expiry,
            computeSignature(ContentHash.of(token), expiry, resource));
  }

  @Override
  public Principal authenticateUrl(String credential, String resource) {
    Matcher parts = CREDENTIAL.matcher(credential);
    if (!parts.matches()) {
      throw createError("is malformed");
    }
    long expiry = Long.parseLong(parts.group(2));
    if (timeSource.getWallNanos() / Times.SECOND >= expiry) {
      throw createError("expired at " + Instant.ofEpochSecond(expiry));
    }
    return tokens
        .findUser(
            parts.group(1),
            tokenHash ->
                MessageDigest.isEqual(
                    computeSignature(tokenHash, expiry, resource).getBytes(UTF_8),
                    parts.group(3).getBytes(UTF_8)))
        .orElseThrow(() -> createError("was altered, or the token that created it is revoked"));
  }

  private String computeSignature(ContentHash tokenHash, long expiry, String resource) {
    return secret.signMessage("url\n%s\n%d\n%s".formatted(tokenHash, expiry, resource)).toString();
  }

  private static FencelineException createError(String reason) {
    return new FencelineException(
        ErrorCode.UNAUTHENTICATED, "The URL %s; request a new one".formatted(reason));
  }
}
