package io.fenceline.protocol.catalog;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How an import read its files.
 *
 * @param flags the flags that were given, by their names in snake_case, and under {@code key_path}
 *     the path that supplied the only key of the import
 * @param timeZoneVersion the release of the time zone database that converted local times
 * @param importId a random number that tells two imports of one file apart; null before feature
 *     level 0.7
 */
public record ImportDetails(
    Map<String, String> flags, @Nullable String timeZoneVersion, @Nullable Long importId) {}
