package io.fenceline.client.cluster;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;

/** The endpoint that controls the workers' caches. */
public final class CacheApi {
  public static final Endpoint<Empty, Empty> DROP_CACHES =
      Endpoint.post(
          "/v1/admin/caches/drop",
          Permission.ADMIN,
          "Drop every worker's cached bars, so that the next run scans its input",
          Empty.class,
          Empty.class);

  private CacheApi() {}
}
