package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.ImportedFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Separates an import's new files from those that its dataset already has. Not thread-safe. */
final class FileSelection {
  private final CatalogClient catalog;
  private final ImportRequest request;
  private final ImportRules rules;
  private final List<Upload> newUploads = new ArrayList<>();
  private final List<String> skippedFileNames = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private boolean hasUnconfirmedFiles;

  FileSelection(CatalogClient catalog, ImportRequest request, ImportRules rules) {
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
    return listFileIds(newUploads);
  }

  /** Assumes that a file is new while it is still arriving. */
  void selectNewFiles(List<Upload> uploads) {
    if (!uploads.stream().allMatch(upload -> upload.contentHash().isDone())) {
      newUploads.addAll(uploads);
      hasUnconfirmedFiles = true;
      return;
    }
    Map<ContentHash, ImportedFile> filesById = new HashMap<>();
    findImportedFiles(uploads).forEach(file -> filesById.put(file.fileId(), file));
    Set<ContentHash> newIds = new HashSet<>();
    for (Upload upload : uploads) {
      ContentHash fileId = rules.computeFileId(upload);
      ImportedFile earlier = filesById.get(fileId);
      if (earlier != null) {
        checkSameFlags(upload.file().name(), earlier.details());
      }
      if (earlier == null && newIds.add(fileId)) {
        newUploads.add(upload);
      } else {
        skippedFileNames.add(upload.file().name());
      }
    }
  }

  private void checkSameFlags(String fileName, @Nullable ImportDetails earlier) {
    if (earlier == null) {
      notes.add(
          "A skipped file was imported by a release that recorded no flags. If they were wrong,"
              + " run `dataset revert` and import it again");
    } else {
      ImportFlags.of(request).checkSameFlags(earlier.flags(), request.dataset(), fileName);
    }
  }

  void confirmNewFiles() {
    if (hasUnconfirmedFiles && !findImportedFiles(newUploads).isEmpty()) {
      throw new FencelineException(ErrorCode.SEQUENCE_CONFLICT, "The file is already imported");
    }
    hasUnconfirmedFiles = false;
  }

  private List<ImportedFile> findImportedFiles(List<Upload> uploads) {
    return catalog.call(
        new CatalogQuery.FindImportedFiles(request.dataset(), listFileIds(uploads)));
  }

  private List<ContentHash> listFileIds(List<Upload> uploads) {
    return uploads.stream().map(rules::computeFileId).toList();
  }
}
