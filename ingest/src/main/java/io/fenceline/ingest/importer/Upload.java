package io.fenceline.ingest.importer;

import io.fenceline.core.ContentHash;
import io.fenceline.ingest.table.SourceFile;
import java.util.concurrent.CompletableFuture;

/**
 * A file in scratch space. While it arrives, a read waits for its bytes.
 *
 * @param contentHash the SHA-256 of the SHA-256s of its 4 MiB blocks, which hash in parallel. The
 *     catalog stores it to recognize a file, so the definition must not change
 */
record Upload(SourceFile file, long byteCount, CompletableFuture<ContentHash> contentHash) {}
