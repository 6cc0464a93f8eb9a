package io.fenceline.client.datasets;

import io.fenceline.core.ContentHash;
import java.time.Instant;
import java.util.List;

/** Datasets sealed together, each up to its frontier. Immutable. */
public record SnapshotSummary(ContentHash snapshotId, Instant sealTime, List<Dataset> datasets) {}
