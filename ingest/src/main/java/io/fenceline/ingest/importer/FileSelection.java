package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.mapping.FileKeys;
import io.fenceline.ingest.mapping.TimeZoneRules;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.ImportedFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Separates an import's new files from those that its dataset already has. Not thread-safe. */
final class FileSelection {
  private static final int MAX_COMPARED_FILE_COUNT = 1_000;

  private final CatalogClient catalog;
  private final ImportRequest request;
  private final ImportRules rules;
  private final Predicate<String> isCompared;
  private final List<Upload> newUploads = new ArrayList<>();
  private final List<String> skippedFileNames = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private boolean hasUnconfirmedFiles;

  /**
   * A file that the dataset has is refused if it differs in a flag whose name {@code isCompared}.
   */
  FileSelection(
      CatalogClient catalog,
      ImportRequest request,
      ImportRules rules,
      Predicate<String> isCompared) {
    this.isCompared = isCompared;
    this.catalog = catalog;
    this.request = request;
    this.rules = rules;
  }

  List<Upload> getNewUploads() {
    return newUploads;
  }

  List<String> getSkippedFileNames() {
    return skippedFileNames;
  }

  List<String> listNotes() {
    return List.copyOf(notes);
  }

  List<ContentHash> listNewFileIds() {
    return newUploads.stream().map(rules::computeFileId).toList();
  }

  /** Assumes that a file is new while it is still arriving. */
  void selectNewFiles(List<Upload> uploads) {
    if (!uploads.stream().allMatch(upload -> upload.contentHash().isDone())) {
      newUploads.addAll(uploads);
      hasUnconfirmedFiles = true;
      return;
    }
    Map<ContentHash, ImportedFile> filesById = findImportedFiles(uploads);
    Set<ContentHash> newIds = new HashSet<>();
    for (Upload upload : uploads) {
      ContentHash fileId = rules.computeFileId(upload);
      ImportedFile earlier = findEarlierImport(upload, filesById);
      if (earlier != null) {
        checkSameFlags(upload.file().name(), earlier);
      }
      if (earlier == null && newIds.add(fileId)) {
        newUploads.add(upload);
      } else {
        skippedFileNames.add(upload.file().name());
      }
    }
  }

  /** Refuses new files whose key an earlier import took from the directory of another series. */
  void checkKeyPath() {
    findKeyPath()
        .ifPresent(path ->
            catalog
                .streamImportedFiles(request.dataset())
                .limit(MAX_COMPARED_FILE_COUNT)
                .map(ImportedFile::details)
                .filter(Objects::nonNull)
                .map(details -> details.flags().get(ImportFlags.KEY_PATH))
                .filter(Objects::nonNull)
                .forEach(earlierPath ->
                    FileKeys.checkKeyPaths(newUploads.getFirst().file(), path, earlierPath)));
  }

  /** Returns what the catalog records with the new files. */
  ImportDetails createDetails() {
    Map<String, String> flags = ImportFlags.of(request).valuesByName();
    findKeyPath().ifPresent(path -> flags.put(ImportFlags.KEY_PATH, path));
    return new ImportDetails(flags, TimeZoneRules.getDatabaseVersion());
  }

  private Optional<String> findKeyPath() {
    return rules.options().keyFromFilename()
        ? FileKeys.findKeyPath(newUploads.stream().map(Upload::file).toList())
        : Optional.empty();
  }

  /** Under the id of another {@code --repeats}, only the same vintage is the same file. */
  private @Nullable ImportedFile findEarlierImport(
      Upload upload, Map<ContentHash, ImportedFile> filesById) {
    ImportedFile file = filesById.get(rules.computeFileId(upload));
    ImportedFile alternate = filesById.get(rules.computeAlternateFileId(upload));
    return file == null
            && alternate != null
            && ImportFlags.of(request).hasSameKnownAt(alternate.details())
        ? alternate
        : file;
  }

  private void checkSameFlags(String fileName, ImportedFile file) {
    ImportDetails earlier = file.details();
    if (earlier == null) {
      notes.add(
          "A skipped file was imported by a release that recorded no flags. If they were wrong,"
              + " run `dataset revert` and import it again");
    } else {
      ImportFlags.of(request)
          .checkSameFlags(
              ImportFlags.addDatasetRule(earlier.flags(), file.datasetRule()),
              isCompared,
              request.dataset(),
              fileName);
    }
  }

  void confirmNewFiles() {
    if (hasUnconfirmedFiles) {
      Map<ContentHash, ImportedFile> filesById = findImportedFiles(newUploads);
      if (newUploads.stream().anyMatch(upload -> findEarlierImport(upload, filesById) != null)) {
        throw new FencelineException(ErrorCode.SEQUENCE_CONFLICT, "The file is already imported");
      }
    }
    hasUnconfirmedFiles = false;
  }

  private Map<ContentHash, ImportedFile> findImportedFiles(List<Upload> uploads) {
    List<ContentHash> fileIds =
        uploads.stream()
            .flatMap(upload ->
                Stream.of(rules.computeFileId(upload), rules.computeAlternateFileId(upload)))
            .distinct()
            .toList();
    return catalog.findImportedFiles(request.dataset(), fileIds).stream()
        .collect(Collectors.toMap(ImportedFile::fileId, file -> file));
  }
}
