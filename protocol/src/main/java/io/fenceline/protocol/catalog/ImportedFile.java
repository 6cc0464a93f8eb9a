package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import org.jspecify.annotations.Nullable;

/**
 * A file that a dataset has.
 *
 * @param details null for a model, and for a file that a release before 0.4.0 imported
 * @param datasetRule the rule that the dataset had at the import, if any. It is derived, not stored
 */
public record ImportedFile(
    ContentHash fileId, @Nullable ImportDetails details, @Nullable RepeatRule datasetRule) {}
