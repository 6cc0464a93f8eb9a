package io.fenceline.protocol.gate;

import io.fenceline.core.BlobRef;

/** The blob that holds a flow's states after {@code window}. */
public record StoredCheckpoint(long window, BlobRef blob) {}
