package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.SourceLayout;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.IngestContext;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import io.fenceline.protocol.catalog.ImportDetails;
import io.fenceline.protocol.catalog.ImportedFile;
import io.fenceline.protocol.catalog.RegistryEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The specifications of one dataset's sources, as they were at one moment. Immutable.
 *
 * <p>A specification is a name for the flags that one import recorded with a file. So a revert that
 * drops that import also restores the earlier specification of that name.
 */
public final class SpecRegistry {
  static final String DEFAULT_NAME = "default";
  private static final String NAMESPACE = "source-specs";
  private static final int MAX_COMPARED_FILE_COUNT = 1_000;
  private static final int MAX_VERSION_COUNT = 20;

  /**
   * @param importId that of the {@link ImportDetails} of the file
   * @param layout null if release 0.6.0 stored it
   */
  record Version(
      String name, ContentHash fileId, @Nullable Long importId, @Nullable SourceLayout layout) {
    Version withLayout(@Nullable SourceLayout value) {
      return new Version(name, fileId, importId, value);
    }
  }

  /** The stored form, with the oldest version first. */
  private record Entry(List<Version> versions) {}

  record Spec(Version version, SpecFlags flags) {
    String getName() {
      return version.name();
    }

    SourceSpec describe() {
      return flags.describe(version.name(), version.layout());
    }
  }

  private final String dataset;
  private final long entryVersion;
  private final List<Version> storedVersions;

  /** The versions that no revert has dropped, oldest first. */
  private final List<Spec> history = new ArrayList<>();

  private final Map<String, Spec> specsByName = new LinkedHashMap<>();
  private final boolean hasFiles;

  /** Reads the specifications. Their types follow {@code schema}, which is the dataset's. */
  SpecRegistry(CatalogClient catalog, String dataset, Schema schema) {
    this.dataset = dataset;
    Optional<RegistryEntry> entry = catalog.findEntry(NAMESPACE, dataset);
    entryVersion = entry.map(RegistryEntry::version).orElse(RegistryEntry.ABSENT);
    storedVersions = entry.map(each -> each.decodeValue(Entry.class).versions()).orElse(List.of());
    Map<ContentHash, ImportedFile> filesById =
        catalog
            .findImportedFiles(
                dataset, storedVersions.stream().map(Version::fileId).distinct().toList())
            .stream()
            .collect(Collectors.toMap(ImportedFile::fileId, file -> file));
    for (Version version : storedVersions) {
      ImportedFile file = filesById.get(version.fileId());
      ImportDetails details = file == null ? null : file.details();
      if (details != null && Objects.equals(details.importId(), version.importId())) {
        history.add(new Spec(version, SpecFlags.of(details.flags())));
      }
    }
    List<ImportedFile> files =
        history.isEmpty()
            ? catalog.streamImportedFiles(dataset).limit(MAX_COMPARED_FILE_COUNT).toList()
            : List.of();
    deriveDefault(files).ifPresent(history::add);
    hasFiles = !history.isEmpty() || !files.isEmpty();
    history.forEach(spec ->
        specsByName.put(spec.getName(), new Spec(spec.version(), spec.flags().withTypes(schema))));
  }

  /** Returns none for a dataset that does not exist. */
  public static List<SourceSpec> describeSpecs(IngestContext context, String dataset) {
    return new SpecRegistry(context.catalog(), dataset, context.getSchema(dataset))
        .listSpecs().stream().map(Spec::describe).toList();
  }

  List<Spec> listSpecs() {
    return List.copyOf(specsByName.values());
  }

  /** Also lists the earlier versions of each specification. */
  List<Spec> listHistory() {
    return List.copyOf(history);
  }

  Optional<Spec> findSpec(String name) {
    return Optional.ofNullable(specsByName.get(name));
  }

  boolean hasFiles() {
    return hasFiles;
  }

  long getEntryVersion() {
    return entryVersion;
  }

  /**
   * Returns the write that makes each of {@code added} the newest of its name, and stores a derived
   * default. It fails if the specifications have changed since they were read.
   */
  Optional<PutEntry> createWrite(List<Version> added) {
    List<Version> versions = new ArrayList<>(storedVersions);
    history.stream()
        .map(Spec::version)
        .filter(version -> !storedVersions.contains(version))
        .forEach(versions::add);
    for (Version version : added) {
      versions.removeIf(each -> each.withLayout(null).equals(version.withLayout(null)));
      versions.add(version);
      List<Version> ownVersions =
          versions.stream().filter(each -> each.name().equals(version.name())).toList();
      if (ownVersions.size() > MAX_VERSION_COUNT) {
        versions.remove(ownVersions.getFirst());
      }
    }
    return versions.equals(storedVersions)
        ? Optional.empty()
        : Optional.of(
            new PutEntry(
                NAMESPACE,
                dataset,
                Codec.encode(new Entry(versions)),
                entryVersion,
                CatalogClient.createRequestId()));
  }

  /** The flags that all of a dataset's files share are its default. */
  private static Optional<Spec> deriveDefault(List<ImportedFile> files) {
    Spec spec = null;
    for (ImportedFile file : files) {
      ImportDetails details = file.details();
      if (details == null) {
        return Optional.empty();
      }
      SpecFlags flags = SpecFlags.of(details.flags());
      if (spec == null) {
        spec = new Spec(new Version(DEFAULT_NAME, file.fileId(), details.importId(), null), flags);
      } else if (!spec.flags().equals(flags)) {
        return Optional.empty();
      }
    }
    return Optional.ofNullable(spec);
  }
}
