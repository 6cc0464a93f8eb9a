package io.fenceline.core.segment.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the versions with an event time in (afterEventTime, throughEventTime] that are known by
 * {@code asOfTime}.
 *
 * @param keys null for all keys
 */
public record RecordQuery(
    @Nullable List<String> keys, long afterEventTime, long throughEventTime, long asOfTime) {}
