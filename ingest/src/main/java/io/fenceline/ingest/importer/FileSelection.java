package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.mapping.FileKeys;
import io.fenceline.ingest.mapping.TimeZoneRules;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.ImportedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Separates an import's new files from those that its dataset already has. Not thread-safe. */
final class FileSelection {
  private static final int MAX_COMPARED_FILE_COUNT = 1_000;
  private static final int MAX_COMPARED_PAIR_COUNT = 100_000;

  private final IngestContext context;
  private final ImportRequest request;
  private final ImportRules rules;
  private final ImportSpec spec;
  private final List<Upload> newUploads = new ArrayList<>();
  private final List<String> skippedFileNames = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private boolean hasUnconfirmedFiles;

  FileSelection(IngestContext context, ImportSpec spec, ImportRules rules) {
    this.context = context;
    this.spec = spec;
    this.rules = rules;
    request = spec.getRequest();
  }

  /** Returns the first file that the dataset has under none of the ids that flags can give it. */
  static Optional<Upload> findFirstNewUpload(
      CatalogClient catalog, ImportRequest request, List<Upload> uploads) {
    Map<Upload, ImportedFile> files = findByPossibleIds(catalog, request, uploads, null);
    return uploads.stream().filter(upload -> !files.containsKey(upload)).findFirst();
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
    Map<Upload, ImportedFile> earlierImports = findEarlierImports(uploads);
    Set<ContentHash> newIds = new HashSet<>();
    for (Upload upload : uploads) {
      ImportedFile earlier = earlierImports.get(upload);
      if (earlier != null) {
        checkSameFlags(upload.file().name(), earlier);
      }
      if (earlier == null && newIds.add(rules.computeFileId(upload))) {
        newUploads.add(upload);
      } else {
        skippedFileNames.add(upload.file().name());
      }
    }
  }

  /** Refuses new files whose key came from the directory of another series before. */
  void checkKeyPath() {
    if (findKeyPath().isPresent()) {
      new KeyPaths(context, request.dataset()).checkFile(newUploads.getFirst().file());
    }
  }

  /** Returns what the catalog records with the new files. */
  ImportDetails createDetails(@Nullable Long importId) {
    Map<String, String> flags = ImportFlags.of(request).valuesByName();
    findKeyPath().ifPresent(path -> flags.put(ImportFlags.KEY_PATH, path));
    return new ImportDetails(flags, TimeZoneRules.getDatabaseVersion(), importId);
  }

  void confirmNewFiles() {
    if (hasUnconfirmedFiles && !findEarlierImports(newUploads).isEmpty()) {
      throw new FencelineException(ErrorCode.SEQUENCE_CONFLICT, "The file is already imported");
    }
    hasUnconfirmedFiles = false;
  }

  private Optional<String> findKeyPath() {
    return rules.options().keyFromFilename()
        ? FileKeys.findKeyPath(newUploads.stream().map(Upload::file).toList())
        : Optional.empty();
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
              spec.selectComparedFlags(earlier.flags()),
              request.dataset(),
              fileName);
    }
  }

  private Map<Upload, ImportedFile> findEarlierImports(List<Upload> uploads) {
    Map<Upload, ImportedFile> files = findByPossibleIds(context.catalog(), request, uploads, rules);
    ReadOptions options = rules.options();
    if (options.knownAt() == null
        && options.knownTimeFromFilename() == null
        && spec.hasVintages()) {
      context
          .catalog()
          .streamImportedFiles(request.dataset())
          .limit(Math.min(MAX_COMPARED_FILE_COUNT, MAX_COMPARED_PAIR_COUNT / (uploads.size() + 1)))
          .forEach(file ->
              uploads.stream()
                  .filter(upload -> isVintageOf(upload, file))
                  .forEach(upload -> files.putIfAbsent(upload, file)));
    }
    return files;
  }

  private boolean isVintageOf(Upload upload, ImportedFile file) {
    Map<String, String> flags = file.details() == null ? Map.of() : file.details().flags();
    String knownAt = flags.get("known_at");
    return knownAt != null
        && new FileIds(upload, rules.options())
            .computeVintageId(knownAt, flags.containsKey("key_from_filename"))
            .equals(file.fileId());
  }

  /** Under an id that {@code rules} do not give it, only the same vintage is the same file. */
  private static Map<Upload, ImportedFile> findByPossibleIds(
      CatalogClient catalog,
      ImportRequest request,
      List<Upload> uploads,
      @Nullable ImportRules rules) {
    ReadOptions options = ReadOptions.orDefault(request.options());
    List<List<ContentHash>> possibleIds =
        uploads.stream().map(upload -> new FileIds(upload, options).listPossibleIds()).toList();
    Map<ContentHash, ImportedFile> filesById =
        catalog
            .findImportedFiles(
                request.dataset(), possibleIds.stream().flatMap(List::stream).distinct().toList())
            .stream()
            .collect(Collectors.toMap(ImportedFile::fileId, file -> file));
    ImportFlags flags = ImportFlags.of(request);
    Map<Upload, ImportedFile> files = new HashMap<>();
    for (int index = 0; index < uploads.size(); index++) {
      Upload upload = uploads.get(index);
      Stream<ImportedFile> otherFiles =
          possibleIds.get(index).stream()
              .map(filesById::get)
              .filter(Objects::nonNull)
              .filter(file -> options.knownAt() == null || flags.hasSameKnownAt(file.details()));
      Stream.concat(
              Stream.ofNullable(rules == null ? null : filesById.get(rules.computeFileId(upload))),
              otherFiles)
          .findFirst()
          .ifPresent(file -> files.put(upload, file));
    }
    return files;
  }
}
