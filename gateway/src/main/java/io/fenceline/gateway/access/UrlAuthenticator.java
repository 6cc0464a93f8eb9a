package io.fenceline.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.UrlSigner;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.transport.ClusterSecret;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Signs URLs with the cluster's secret. A credential is {@code USER~EXPIRY~SIGNATURE}, and its
 * signature covers the hash of the user's token, so it is valid only while that token is.
 * Thread-safe.
 *
 * @param historySuffix gives the text that each restore changes, also one that keeps the secret
 */
record UrlAuthenticator(
    TokenAuthenticator tokens,
    ClusterSecret secret,
    TimeSource timeSource,
    Supplier<String> historySuffix)
    implements UrlSigner {
  private static final Pattern CREDENTIAL = Pattern.compile("([^~]+)~(\\d{1,11})~([0-9a-f]{64})");

  static UrlAuthenticator create(TokenAuthenticator tokens, NodeContext node) {
    LoadingCache<GroupId, String> suffixes =
        Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofNanos(TokenAuthenticator.MAX_AGE_NANOS))
            .build(groupId ->
                formatHistory(node.getGroupClient().call(new GetGroupStatus(groupId)).history()));
    return new UrlAuthenticator(
        tokens,
        node.getCredentials().secret(),
        node.getTimeSource(),
        () -> node.isAtLeast(FeatureLevel.RELEASE_0_7) ? suffixes.get(GroupId.CATALOG) : "");
  }

  /** Empty unless the cluster was restored, so that its URLs of release 0.6.0 keep working. */
  private static String formatHistory(GroupHistory history) {
    return history.historyIds().size() <= 1
        ? ""
        : "\n" + history.historyIds() + history.firstTokens();
  }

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
    return secret
        .signMessage(
            "url\n%s\n%d\n%s%s".formatted(tokenHash, expiry, resource, historySuffix.get()))
        .toString();
  }

  private static FencelineException createError(String reason) {
    return new FencelineException(
        ErrorCode.UNAUTHENTICATED, "The URL %s; request a new one".formatted(reason));
  }
}
