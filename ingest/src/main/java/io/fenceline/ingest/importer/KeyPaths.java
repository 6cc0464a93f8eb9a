package io.fenceline.ingest.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.mapping.FileKeys;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.ImportedFile;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The paths from which a dataset's imports and feeds took their keys. An import records its path
 * with its files. A feed's rows cannot be reverted, so its path is a registry entry. Thread-safe.
 */
public record KeyPaths(IngestContext context, String dataset) {
  private static final String NAMESPACE = "feed-key-paths";
  private static final int MAX_COMPARED_FILE_COUNT = 1_000;

  /** Refuses {@code file} if its key came from the directory of another series before. */
  public void checkFile(SourceFile file) {
    String path = getPath(file);
    Stream<String> importedPaths =
        context
            .catalog()
            .streamImportedFiles(dataset)
            .limit(MAX_COMPARED_FILE_COUNT)
            .map(ImportedFile::details)
            .filter(Objects::nonNull)
            .map(details -> details.flags().get(ImportFlags.KEY_PATH))
            .filter(Objects::nonNull);
    Stream.concat(importedPaths, findEntry(file).map(KeyPaths::decodePath).stream())
        .forEach(earlierPath -> FileKeys.checkKeyPaths(file, path, earlierPath));
  }

  /** Records the path of a feed's file, or refuses it if a concurrent feed has taken its key. */
  public void recordFeed(SourceFile file) {
    String path = getPath(file);
    while (true) {
      Optional<RegistryEntry> entry = findEntry(file);
      Optional<String> earlierPath = entry.map(KeyPaths::decodePath);
      earlierPath.ifPresent(earlier -> FileKeys.checkKeyPaths(file, path, earlier));
      // Only a path that extends the recorded one tells more about the series.
      if (earlierPath.filter(earlier -> !path.endsWith("/" + earlier)).isPresent()) {
        return;
      }
      try {
        context.callUnfenced(
            new CatalogCommand.PutEntry(
                NAMESPACE,
                createKey(file),
                path.getBytes(UTF_8),
                entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT),
                CatalogClient.createRequestId()));
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
          throw e;
        }
      }
    }
  }

  private Optional<RegistryEntry> findEntry(SourceFile file) {
    return context.catalog().findEntry(NAMESPACE, createKey(file));
  }

  private String createKey(SourceFile file) {
    return ContentHash.of(dataset + "\n" + FileKeys.getKey(file.name())).toString();
  }

  private static String getPath(SourceFile file) {
    return FileKeys.findKeyPath(List.of(file)).orElseThrow();
  }

  private static String decodePath(RegistryEntry entry) {
    return new String(entry.value(), UTF_8);
  }
}
