package io.fenceline.client.http;

/** What a caller must be allowed to do. Every {@link Endpoint} requires exactly one. */
public enum Permission {
  /** No credential. Only for content that reveals nothing about the cluster's data or users. */
  PUBLIC,
  /** Any valid token. */
  AUTHENTICATED,
  /** Read datasets, runs, results and the cluster's status. */
  READ,
  /** Submit runs, start streams, and control one's own runs. */
  RUN,
  /** Import history, seal snapshots, close datasets, and add calendars and models. */
  IMPORT,
  /** Open datasets and append to them live. */
  FEED,
  /** Upload operator jars, whose code runs on the workers. */
  UPLOAD_OPERATORS,
  /** Manage users and nodes, and control anyone's runs. */
  ADMIN
}
