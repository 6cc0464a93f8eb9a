package io.fenceline.protocol.catalog;

import io.fenceline.core.BlobRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Content that is too large for a record, such as a model's trees.
 *
 * @param owner the user toward whose quota it counts while {@code datasetName} is null
 * @param datasetName the first model that used it, toward whose owner it counts
 * @param blobs its consecutive parts
 */
public record StoredAttachment(String owner, List<BlobRef> blobs, @Nullable String datasetName) {}
