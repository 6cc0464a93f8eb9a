package io.fenceline.ingest.importer;

import io.fenceline.protocol.catalog.Author;
import java.util.function.LongConsumer;

/**
 * On whose behalf an import runs.
 *
 * @param sizeCheck throws if the bytes to commit exceed a quota
 * @param beforeBackfill called before a new generation starts; it can refuse that
 */
public record ImportAuthority(Author author, LongConsumer sizeCheck, Runnable beforeBackfill) {}
