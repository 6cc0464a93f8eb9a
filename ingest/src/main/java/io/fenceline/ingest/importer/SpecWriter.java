package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.importer.ImportSpec.Change;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.ImportedFile;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stores the change of the specifications that one import attempt makes. Not thread-safe.
 *
 * <p>Invariant: a change is stored only if the specifications are those for which it was planned.
 */
final class SpecWriter {
  private final IngestContext context;
  private final ImportRules rules;

  /** Null before feature level 0.7, whose commits are the first to carry a change. */
  private final @Nullable Long importId;

  private ImportSpec spec;
  private Optional<Change> change = Optional.empty();

  SpecWriter(IngestContext context, ImportSpec spec, ImportRules rules, boolean isUpgraded) {
    this.context = context;
    this.spec = spec;
    this.rules = rules;
    importId = isUpgraded ? Long.valueOf(CatalogClient.createRequestId()) : null;
  }

  @Nullable Long getImportId() {
    return importId;
  }

  /** Returns the write for the commit that adds {@code upload}. */
  @Nullable PutEntry planCommit(Upload upload) {
    if (importId != null) {
      planChange(upload, importId, true);
    }
    return change.map(Change::write).orElse(null);
  }

  /**
   * With {@code isFenced}, fails if the request would replace a specification that a later request
   * has stored, or if its client has gone.
   */
  private void planChange(Upload upload, @Nullable Long fileImportId, boolean isFenced) {
    ContentHash fileId = rules.computeFileId(upload);
    change = spec.planChange(upload.file(), fileId, fileImportId);
    String name = spec.getRequest().spec();
    if (!isFenced || name == null || change.map(Change::storedSpec).isEmpty()) {
      return;
    }
    // A concurrent import may have stored the same flags, which is no reason to fail.
    spec = spec.reloadSpecs().orElse(spec);
    change = spec.planChange(upload.file(), fileId, fileImportId);
    if (change.map(Change::storedSpec).isPresent()) {
      String target = FenceTargets.formatDataset(spec.getRequest().dataset()) + "\nspec\n" + name;
      context.catalog().call(new CatalogCommand.StampTargets(List.of(target)));
    }
  }

  /**
   * After a conflict of the commit, tells whether its write was outdated and can be planned again.
   * Throws {@code conflict} if the new specifications read the files differently.
   */
  boolean reloadSpecs(FencelineException conflict) {
    if (change.isEmpty()) {
      return false;
    }
    ImportSpec earlier = spec;
    spec = earlier.reloadSpecs().orElseThrow(() -> conflict);
    return !spec.hasSameSpecs(earlier);
  }

  /** Completes the result of an import that has committed {@code upload}. */
  ImportResult finishCommit(ImportResult result, Upload upload) {
    if (importId == null) {
      // A refusal by the request's fence would lose the specification of committed rows.
      storeSeparately(upload, false);
    }
    return spec.describeSpec(result, change);
  }

  /** Completes a result without rows. It can name the flags with which the dataset has a file. */
  ImportResult finishWithoutCommit(ImportResult result, List<Upload> uploads) {
    if (spec.getRequest().spec() != null && !uploads.isEmpty()) {
      storeSeparately(uploads.getFirst(), true);
    }
    return spec.describeSpec(result, change);
  }

  private void storeSeparately(Upload upload, boolean isFenced) {
    SpecFlags flags = SpecFlags.of(spec.getRequest());
    Optional<ImportDetails> details =
        context
            .catalog()
            .findImportedFiles(spec.getRequest().dataset(), List.of(rules.computeFileId(upload)))
            .stream()
            .map(ImportedFile::details)
            .filter(Objects::nonNull)
            .filter(each -> SpecFlags.of(each.flags()).equals(flags))
            .findFirst();
    while (details.isPresent()) {
      planChange(upload, details.get().importId(), isFenced);
      try {
        change.map(Change::write).ifPresent(context::callUnfenced);
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT || !reloadSpecs(e)) {
          throw e;
        }
      }
    }
  }
}
