package io.fenceline.protocol.gate;

import io.fenceline.core.BlobRef;
import org.jspecify.annotations.Nullable;

/**
 * The blob that holds a flow's states after {@code window}.
 *
 * @param owner the user toward whose result bytes it counts, if it does
 */
public record StoredCheckpoint(long window, BlobRef blob, @Nullable String owner) {}
