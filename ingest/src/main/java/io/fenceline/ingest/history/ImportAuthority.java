package io.fenceline.ingest.history;

import io.fenceline.rpc.catalog.Author;

/**
 * On whose behalf an import runs.
 *
 * @param beforeBackfill called before a new generation starts; it can refuse that
 */
public record ImportAuthority(Author author, Runnable beforeBackfill) {}
