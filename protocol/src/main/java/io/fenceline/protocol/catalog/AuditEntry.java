package io.fenceline.protocol.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change that a user requested.
 *
 * @param time when it started; unique among the entries
 * @param outcome null while it runs, and for good if its gateway could not tell whether it happened
 */
public record AuditEntry(
    long time,
    String user,
    String action,
    List<String> targets,
    String request,
    @Nullable String outcome) {}
