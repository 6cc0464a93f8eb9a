package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import org.jspecify.annotations.Nullable;

/**
 * A file that a dataset has.
 *
 * @param details null for a model, and for a file that a release before 0.4.0 imported
 */
public record ImportedFile(ContentHash fileId, @Nullable ImportDetails details) {}
