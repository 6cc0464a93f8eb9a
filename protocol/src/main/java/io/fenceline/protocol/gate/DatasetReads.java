package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;
import java.util.List;

/**
 * What the windows of an {@link OutputPart} have read of datasets, apart from other flows' windows.
 *
 * @param asOfTime that of the part's last window
 */
public record DatasetReads(List<ContentHash> datasetIds, long asOfTime) {}
