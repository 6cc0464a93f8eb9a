package io.fenceline.gateway.http;

import java.time.Instant;

/** Issues and checks the credentials of URLs, for readers that cannot send a header. */
public interface UrlSigner {
  /** Returns a credential for only {@code resource}, which is revoked with {@code token}. */
  String signUrl(String token, String resource, Instant expireTime);

  /** Returns the user who signed {@code resource}, or throws {@code UNAUTHENTICATED}. */
  Principal authenticateUrl(String credential, String resource);
}
