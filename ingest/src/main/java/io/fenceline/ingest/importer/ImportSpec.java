package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.client.ingest.ImportApi.SourceLayout;
import io.fenceline.client.ingest.ImportApi.SourceSpec;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.importer.SpecRegistry.Spec;
import io.fenceline.ingest.importer.SpecRegistry.Version;
import io.fenceline.ingest.importer.SpecSelector.Reading;
import io.fenceline.ingest.mapping.SpecPremises;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.catalog.CatalogCommand.PutEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The specification by which one import reads, and the one that it stores, given the dataset's
 * specifications at one moment. Immutable.
 */
final class ImportSpec {
  /**
   * @param write fails if the specifications have changed
   * @param storedSpec null if {@code write} only completes an existing specification
   */
  record Change(PutEntry write, @Nullable SourceSpec storedSpec) {}

  private final CatalogClient catalog;
  private final ImportRequest givenRequest;
  private final SpecFlags givenFlags;
  private final Schema schema;
  private final List<Upload> uploads;
  private final SpecRegistry registry;

  /** Null if the request's own flags read every file. */
  private final @Nullable SpecSelector selector;

  private @Nullable Upload selectingUpload;
  private final Reading reading;
  private final ImportRequest request;

  /** Reads the specifications. {@code schema} is the dataset's. */
  ImportSpec(
      CatalogClient catalog, ImportRequest givenRequest, Schema schema, List<Upload> uploads) {
    this.catalog = catalog;
    this.givenRequest = givenRequest;
    this.schema = schema;
    this.uploads = uploads;
    givenFlags = SpecFlags.of(givenRequest);
    registry = new SpecRegistry(catalog, givenRequest.dataset(), schema);
    List<Spec> candidates = listCandidates();
    selector = candidates.isEmpty() ? null : new SpecSelector(givenRequest, candidates, schema);
    reading =
        selector == null || uploads.isEmpty() ? Reading.WITHOUT_SPEC : selectReading(selector);
    request = reading.spec() == null ? givenRequest : reading.flags().applyTo(givenRequest);
  }

  /** Returns this import under the current specifications, unless they read it differently. */
  Optional<ImportSpec> reloadSpecs() {
    return Optional.of(new ImportSpec(catalog, givenRequest, schema, uploads))
        .filter(current -> current.request.equals(request));
  }

  boolean hasSameSpecs(ImportSpec other) {
    return registry.getEntryVersion() == other.registry.getEntryVersion();
  }

  /** Returns the request with the specification's flags. */
  ImportRequest getRequest() {
    return request;
  }

  /** Tells whether a source of the dataset gives each file a {@code --known-at}. */
  boolean hasVintages() {
    return registry.listHistory().stream().anyMatch(spec -> spec.flags().hasKnownAt());
  }

  /**
   * Refuses the files unless each would be read by {@link #getRequest} on its own. Returns the
   * error to throw if they have a new row.
   */
  Optional<FencelineException> checkFiles(List<Upload> newUploads) {
    FencelineException newRowError = null;
    for (Upload upload : newUploads) {
      Reading other =
          selector == null || upload.equals(selectingUpload)
              ? reading
              : selector.selectReading(upload.file());
      newRowError = newRowError == null ? other.newRowError() : newRowError;
      if (!other.flags().equals(reading.flags())) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "%s is read by %s, but an earlier file by %s. Import them separately"
                .formatted(upload.file().name(), other.describe(), reading.describe()));
      }
    }
    return Optional.ofNullable(newRowError);
  }

  /**
   * Returns the names of the flags in which a file that was imported with {@code earlierFlags} must
   * not differ. A changed specification still skips its old files, but another one refuses them.
   */
  Predicate<String> selectComparedFlags(Map<String, String> earlierFlags) {
    String name = givenRequest.spec();
    Map<String, String> givenValues = ImportFlags.of(givenRequest).valuesByName();
    return selector == null || (name != null && !isReadBy(name, SpecFlags.of(earlierFlags)))
        ? _ -> true
        : givenValues::containsKey;
  }

  private boolean isReadBy(String name, SpecFlags flags) {
    List<Spec> history = registry.listHistory();
    List<Spec> equalSpecs = history.stream().filter(spec -> spec.flags().equals(flags)).toList();
    return (equalSpecs.isEmpty() ? history : equalSpecs)
        .stream()
            .filter(spec -> spec.getName().equals(name))
            .map(Spec::flags)
            .anyMatch(own ->
                own.hasSameKeyAndTimeFlags(flags)
                    || own.withoutKnownTimes(false).hasSameKeyAndTimeFlags(flags));
  }

  /**
   * Returns the change of the specifications, if any, for a dataset that has {@code file} with the
   * flags of {@link #getRequest}, under {@code fileId} and {@code importId}.
   */
  Optional<Change> planChange(SourceFile file, ContentHash fileId, @Nullable Long importId) {
    Spec usedSpec = reading.spec();
    boolean usesSpecAsItIs =
        usedSpec != null && givenFlags.equals(SpecFlags.NONE) && !isCorrection();
    String name = usesSpecAsItIs || isCorrection() ? null : selectName(file);
    List<Version> added = new ArrayList<>();
    SourceSpec storedSpec = null;
    if (name != null) {
      SpecFlags flags = SpecFlags.of(request);
      SourceLayout layout = describeFile(file);
      if (!isStored(name, flags, layout)) {
        added.add(new Version(name, fileId, importId, layout));
        storedSpec = flags.describe(name, layout);
      }
    } else if (usedSpec != null
        && usesSpecAsItIs
        && usedSpec.version().layout() == null
        && importId != null) {
      // The layout gets a version of its own, so that a revert drops it with its file.
      added.add(new Version(usedSpec.getName(), fileId, importId, describeFile(file)));
    }
    SourceSpec description = storedSpec;
    return registry.createWrite(added).map(write -> new Change(write, description));
  }

  /** Adds the specification that the import has stored, or else the one that it read by. */
  ImportResult describeSpec(ImportResult result, Optional<Change> change) {
    Spec usedSpec = reading.spec();
    return change
        .map(Change::storedSpec)
        .map(spec -> result.withSpec(spec, true))
        .orElseGet(() ->
            usedSpec == null
                ? result
                : result.withSpec(new Spec(usedSpec.version(), reading.flags()).describe(), false));
  }

  /** Runs {@code action}, and adds the specification to its refusal of a file. */
  <T> T describeErrors(Supplier<T> action) {
    Spec usedSpec = reading.spec();
    try {
      return action.get();
    } catch (FencelineException e) {
      throw usedSpec == null || !SpecSelector.isRefusal(e)
          ? e
          : SpecSelector.extendError(e, new Spec(usedSpec.version(), reading.flags()));
    }
  }

  private List<Spec> listCandidates() {
    String name = givenRequest.spec();
    if (name != null && !name.matches("[\\w.-]{1,64}")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid --spec '%.80s': expected up to 64 letters, digits, points, hyphens or underscores"
              .formatted(name));
    }
    List<Spec> specs = registry.listSpecs();
    if (givenFlags.hasKeyOrTimeFlag() || specs.isEmpty()) {
      return List.of();
    }
    if (name == null) {
      return specs.stream().allMatch(spec -> spec.flags().equals(SpecFlags.NONE))
          ? List.of()
          : specs;
    }
    return List.of(
        registry
            .findSpec(name)
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Dataset '%s' has no specification '%s', only %s. To add it, describe the file with flags, such as --key symbol"
                        .formatted(
                            givenRequest.dataset(),
                            name,
                            specs.stream().map(Spec::getName).toList()))));
  }

  /** Selects by the first new file. One that the dataset has is skipped, whatever its layout is. */
  private Reading selectReading(SpecSelector specSelector) {
    Upload upload =
        uploads.size() == 1 ? uploads.getFirst() : findNewUpload().orElse(uploads.getFirst());
    try {
      Reading selected = specSelector.selectReading(upload.file());
      selectingUpload = upload;
      return selected;
    } catch (FencelineException e) {
      if (!SpecSelector.isRefusal(e) || findNewUpload().isPresent()) {
        throw e;
      }
      return Reading.WITHOUT_SPEC;
    }
  }

  private Optional<Upload> findNewUpload() {
    return FileSelection.findFirstNewUpload(catalog, givenRequest, uploads);
  }

  /** Such an import drops some flags of its specification, which must keep them. */
  private boolean isCorrection() {
    Spec usedSpec = reading.spec();
    return usedSpec != null && !usedSpec.flags().equals(reading.flags());
  }

  private SourceLayout describeFile(SourceFile file) {
    return SpecPremises.describeFile(file, ReadOptions.orDefault(request.options()));
  }

  private boolean isStored(String name, SpecFlags flags, SourceLayout layout) {
    return registry
        .findSpec(name)
        .filter(spec -> spec.flags().equals(flags))
        .filter(spec -> SpecPremises.isSameLayout(spec.version().layout(), layout))
        .isPresent();
  }

  /** Returns the name under which this import's flags are stored, if any. */
  private @Nullable String selectName(SourceFile file) {
    if (givenRequest.spec() != null) {
      // A specification that cannot read a skipped file keeps its flags.
      return selector != null && reading.spec() == null ? null : givenRequest.spec();
    }
    if (registry.listSpecs().isEmpty()) {
      // Of the sources of an earlier release's dataset, none is the default.
      return registry.hasFiles() ? null : SpecRegistry.DEFAULT_NAME;
    }
    return isSecondSource(file)
        ? IntStream.iterate(2, number -> number + 1)
            .mapToObj(number -> "source-" + number)
            .filter(name -> registry.findSpec(name).isEmpty())
            .findFirst()
            .orElseThrow()
        : null;
  }

  /**
   * Tells whether a later import without flags would accept a file like this one, but by no
   * specification with this import's key and times.
   */
  private boolean isSecondSource(SourceFile file) {
    List<Spec> specs = registry.listSpecs();
    if (selector != null) {
      // This source needs no flags, so a later time flag for its columns must contradict that.
      return reading.equals(Reading.WITHOUT_SPEC) && givenFlags.equals(SpecFlags.NONE);
    }
    if (!givenFlags.hasKeyOrTimeFlag()
        || specs.stream().anyMatch(spec -> spec.flags().hasSameKeyAndTimeFlags(givenFlags))) {
      return false;
    }
    String knownAt = ReadOptions.orDefault(givenRequest.options()).knownAt();
    ImportRequest plainRequest =
        ImportRequest.of(givenRequest.dataset())
            .withFileName(givenRequest.fileName())
            .withBundle(givenRequest.bundle())
            .withOptions(
                ReadOptions.fromJson(Codec.toJson(Collections.singletonMap("known_at", knownAt))));
    try {
      Reading plain = new SpecSelector(plainRequest, specs, schema).selectByColumns(file);
      // Each export must say itself which of its two times is meant.
      SpecFlags flags = plain.isExport() ? givenFlags.withoutKnownTimes(false) : givenFlags;
      return !plain.flags().hasSameKeyAndTimeFlags(flags);
    } catch (FencelineException e) {
      if (!SpecSelector.isRefusal(e)) {
        throw e;
      }
      return false;
    }
  }
}
