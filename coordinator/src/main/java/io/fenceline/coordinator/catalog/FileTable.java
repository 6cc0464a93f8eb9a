package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.CatalogCommand.CommitImport;
import io.fenceline.protocol.catalog.CatalogQuery.FindImportedFiles;
import io.fenceline.protocol.catalog.ImportedFile;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files that each generation has imported. Confined to its state machine. */
final class FileTable {

  private static final int PAGE_SIZE = FindImportedFiles.MAX_FILE_COUNT;

  private record FileEntry(ImportedFile file, long firstOrdinal) {}

  private final RecordStore records;
  private final RepeatRuleTable repeatRules;

  FileTable(RecordStore records) {
    this.records = records;
    repeatRules = new RepeatRuleTable(records);
  }

  List<ImportedFile> findFiles(Dataset dataset, List<ContentHash> fileIds) {
    return fileIds.stream().flatMap(fileId -> findFile(dataset, fileId).stream()).toList();
  }

  List<ImportedFile> listFiles(Dataset dataset, @Nullable ContentHash afterFileId) {
    return readPage(dataset, afterFileId).stream().map(FileEntry::file).toList();
  }

  /** Holds one entry at a time. */
  long countFiles(Dataset dataset, List<ContentHash> fileIds) {
    return fileIds.stream().filter(fileId -> findFile(dataset, fileId).isPresent()).count();
  }

  /** Adds the files of an import whose rows follow those of {@code dataset}. */
  void addFiles(Dataset dataset, CommitImport commit, LogTime time) {
    for (ContentHash fileId : commit.fileHashes()) {
      if (time.policy().recordsImportDetails()) {
        var file = new ImportedFile(fileId, commit.details(), null);
        putEntry(dataset, new FileEntry(file, dataset.getRowCount()));
      } else {
        records.put(createOldPrefix(dataset).add(fileId), Ack.INSTANCE);
      }
    }
  }

  /** Gives {@code target} the files whose rows it took from {@code source}. */
  void copyFiles(Dataset source, Dataset target) {
    streamEntries(source)
        .filter(entry -> entry.firstOrdinal() < target.getRowCount())
        .forEach(entry -> putEntry(target, entry));
  }

  /**
   * Forgets the files of releases before 0.4.0, which have no ordinals, unless all their rows are
   * surely below {@code rowCount}. An import of a forgotten file compares its rows.
   */
  void revertOldFiles(Dataset current, long rowCount) {
    long oldRowCount =
        streamEntries(current)
            .mapToLong(FileEntry::firstOrdinal)
            .min()
            .orElse(current.getRowCount());
    if (rowCount < oldRowCount) {
      records.deletePrefix(createOldPrefix(current));
    }
  }

  private Optional<ImportedFile> findFile(Dataset dataset, ContentHash fileId) {
    return records
        .find(createPrefix(dataset).add(fileId), FileEntry.class)
        .map(entry ->
            new ImportedFile(
                fileId,
                entry.file().details(),
                repeatRules.findRuleAt(dataset, entry.firstOrdinal())))
        .or(() ->
            records
                .find(createOldPrefix(dataset).add(fileId), Ack.class)
                .map(_ -> new ImportedFile(fileId, null, null)));
  }

  /** Holds one page at a time. No scan is open while the consumer runs, so it may write. */
  private Stream<FileEntry> streamEntries(Dataset dataset) {
    return Stream.iterate(
            readPage(dataset, null),
            page -> !page.isEmpty(),
            page -> readPage(dataset, page.getLast().file().fileId()))
        .flatMap(List::stream);
  }

  private List<FileEntry> readPage(Dataset dataset, @Nullable ContentHash afterFileId) {
    Key prefix = createPrefix(dataset);
    Key fromKey = afterFileId == null ? prefix : prefix.add(afterFileId).getPrefixEnd();
    return records.listRange(fromKey, prefix.getPrefixEnd(), PAGE_SIZE, FileEntry.class);
  }

  private void putEntry(Dataset dataset, FileEntry entry) {
    records.put(createPrefix(dataset).add(entry.file().fileId()), entry);
  }

  private static Key createPrefix(Dataset dataset) {
    return CatalogKeys.GENERATION_FILES.add(dataset.datasetId());
  }

  private static Key createOldPrefix(Dataset dataset) {
    return CatalogKeys.IMPORTED_FILES.add(dataset.name());
  }
}
