package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.ImportedFile;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * The specifications of each dataset's sources. Thread-safe.
 *
 * <p>A specification is a name for the flags that the catalog recorded with one imported file. So a
 * revert that drops the file also restores the earlier specification of that name.
 */
public final class SpecRegistry {
  static final String DEFAULT_NAME = "default";
  private static final String NAMESPACE = "source-specs";
  private static final int MAX_COMPARED_FILE_COUNT = 1_000;
  private static final int MAX_VERSION_COUNT = 20;

  private record Version(String name, ContentHash fileId) {}

  /** The stored form, with the oldest version first. */
  private record Entry(List<Version> versions) {}

  /** {@code isStored} is false for the default of a dataset that has no stored specification. */
  record Spec(String name, SpecFlags flags, ContentHash fileId, boolean isStored) {
    Spec withFlags(SpecFlags value) {
      return new Spec(name, value, fileId, isStored);
    }

    SourceSpec describe() {
      return flags.describe(name);
    }
  }

  private final IngestContext context;

  public SpecRegistry(IngestContext context) {
    this.context = context;
  }

  /** Returns none for a dataset that does not exist. */
  public List<SourceSpec> describeSpecs(String dataset) {
    return listSpecs(dataset).stream().map(Spec::describe).toList();
  }

  List<Spec> listSpecs(String dataset) {
    return context.findDataset(dataset).stream()
        .flatMap(info ->
            listRecordedSpecs(dataset).stream()
                .map(spec -> spec.withFlags(spec.flags().withTypes(info.schema()))))
        .toList();
  }

  private List<Spec> listRecordedSpecs(String dataset) {
    List<Version> versions = decodeVersions(context.catalog().findEntry(NAMESPACE, dataset));
    Map<ContentHash, ImportedFile> filesById =
        context
            .catalog()
            .findImportedFiles(dataset, versions.stream().map(Version::fileId).distinct().toList())
            .stream()
            .collect(Collectors.toMap(ImportedFile::fileId, file -> file));
    Map<String, Spec> specsByName = new LinkedHashMap<>();
    for (Version version : versions) {
      ImportedFile file = filesById.get(version.fileId());
      if (file != null && file.details() != null) {
        specsByName.put(
            version.name(),
            new Spec(version.name(), SpecFlags.of(file.details().flags()), file.fileId(), true));
      }
    }
    return specsByName.isEmpty()
        ? deriveDefault(dataset).stream().toList()
        : List.copyOf(specsByName.values());
  }

  /** Names the flags with which the dataset imported the file {@code fileId}. */
  void storeSpec(String dataset, String name, ContentHash fileId) {
    while (true) {
      Optional<RegistryEntry> entry = context.catalog().findEntry(NAMESPACE, dataset);
      List<Version> versions = new ArrayList<>(decodeVersions(entry));
      versions.remove(new Version(name, fileId));
      versions.add(new Version(name, fileId));
      List<Version> ownVersions =
          versions.stream().filter(version -> version.name().equals(name)).toList();
      if (ownVersions.size() > MAX_VERSION_COUNT) {
        versions.remove(ownVersions.getFirst());
      }
      try {
        context.callUnfenced(
            new CatalogCommand.PutEntry(
                NAMESPACE,
                dataset,
                Codec.encode(new Entry(versions)),
                entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT),
                ThreadLocalRandom.current().nextLong()));
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.SEQUENCE_CONFLICT) {
          throw e;
        }
      }
    }
  }

  /** The flags that all of a dataset's files share are its default. */
  private Optional<Spec> deriveDefault(String dataset) {
    Spec spec = null;
    for (ImportedFile file :
        context.catalog().streamImportedFiles(dataset).limit(MAX_COMPARED_FILE_COUNT).toList()) {
      if (file.details() == null) {
        return Optional.empty();
      }
      SpecFlags flags = SpecFlags.of(file.details().flags());
      if (spec == null) {
        spec = new Spec(DEFAULT_NAME, flags, file.fileId(), false);
      } else if (!spec.flags().equals(flags)) {
        return Optional.empty();
      }
    }
    return Optional.ofNullable(spec);
  }

  private static List<Version> decodeVersions(Optional<RegistryEntry> entry) {
    return entry.map(each -> each.decodeValue(Entry.class).versions()).orElse(List.of());
  }

  /**
   * Tells whether the dataset has a file, which it lacks if that added no row, with these flags.
   */
  boolean hasFile(String dataset, ContentHash fileId, SpecFlags flags) {
    return context.findDataset(dataset).isPresent()
        && context.catalog().findImportedFiles(dataset, List.of(fileId)).stream()
            .map(ImportedFile::details)
            .anyMatch(details -> details != null && SpecFlags.of(details.flags()).equals(flags));
  }
}
