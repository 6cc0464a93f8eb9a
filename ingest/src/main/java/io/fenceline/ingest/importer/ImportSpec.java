package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.ImportResult;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.importer.SpecRegistry.Spec;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The specification by which one import reads, and the one that it stores. Thread-safe. */
final class ImportSpec {
  private final SpecRegistry registry;
  private final ImportRequest givenRequest;
  private final List<Upload> uploads;
  private final List<Spec> specs;
  private final @Nullable Spec usedSpec;
  private final ImportRequest request;

  ImportSpec(SpecRegistry registry, ImportRequest givenRequest, List<Upload> uploads) {
    String name = givenRequest.spec();
    if (name != null && !name.matches("[\\w.-]{1,64}")) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid --spec '%.80s': expected up to 64 letters, digits, points, hyphens or underscores"
              .formatted(name));
    }
    this.registry = registry;
    this.uploads = uploads;
    this.givenRequest = givenRequest;
    specs = registry.listSpecs(givenRequest.dataset());
    usedSpec =
        uploads.isEmpty()
            ? null
            : SpecSelector.selectSpec(givenRequest, specs, uploads.getFirst().file()).orElse(null);
    if (name != null
        && usedSpec == null
        && !SpecFlags.of(givenRequest).hasKeyOrTimeFlag()
        && !specs.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "Dataset '%s' has no specification '%s', only %s. To add it, describe the file with flags, such as --key symbol"
              .formatted(givenRequest.dataset(), name, specs.stream().map(Spec::name).toList()));
    }
    request = usedSpec == null ? givenRequest : usedSpec.flags().applyTo(givenRequest);
    if (request.fileName() == null && !request.bundle()) {
      ReadOptions.orDefault(request.options()).checkUnnamedSource("An upload without file_name");
    }
  }

  /** Returns the request with the specification's flags. */
  ImportRequest getRequest() {
    return request;
  }

  /** A file that an earlier specification has read is skipped, unless a given flag differs. */
  boolean isComparedFlag(String name) {
    return usedSpec == null || ImportFlags.of(givenRequest).valuesByName().containsKey(name);
  }

  /**
   * Stores the specification that the request names, or the dataset's first, after the commit of
   * {@code fileId}.
   */
  ImportResult storeFlags(ImportResult result, @Nullable ContentHash fileId) {
    String dataset = request.dataset();
    specs.stream()
        .filter(spec -> !spec.isStored())
        .forEach(spec -> registry.storeSpec(dataset, spec.name(), spec.fileId()));
    // Of a dataset's earlier sources, none is the default.
    boolean isFirst =
        request.spec() == null && specs.isEmpty() && !registry.listSpecs(dataset).isEmpty();
    String name = isFirst ? SpecRegistry.DEFAULT_NAME : selectName();
    SpecFlags flags = SpecFlags.of(request);
    boolean isCorrection = usedSpec != null && !specs.contains(usedSpec);
    if (name != null
        && !isCorrection
        && fileId != null
        && specs.stream().noneMatch(spec -> spec.name().equals(name) && spec.flags().equals(flags))
        && registry.hasFile(dataset, fileId, flags)) {
      registry.storeSpec(dataset, name, fileId);
      return result.withSpec(flags.describe(name), true);
    }
    return usedSpec == null ? result : result.withSpec(usedSpec.describe(), false);
  }

  /** A second reading of the same columns is stored too, so that a later import must choose. */
  private @Nullable String selectName() {
    if (request.spec() != null
        || uploads.isEmpty()
        || !SpecSelector.contradictsSpec(givenRequest, specs, uploads.getFirst().file())) {
      return request.spec();
    }
    return IntStream.iterate(2, number -> number + 1)
        .mapToObj(number -> "source-" + number)
        .filter(name -> specs.stream().noneMatch(spec -> spec.name().equals(name)))
        .findFirst()
        .orElseThrow();
  }

  /** Adds the specification to the refusal of a file. */
  FencelineException extendError(FencelineException error) {
    if (usedSpec == null
        || (error.getErrorCode() != ErrorCode.INVALID_INPUT
            && error.getErrorCode() != ErrorCode.INVALID_ARGUMENT)) {
      return error;
    }
    String detail =
        "The import read by the specification '%s'. A flag for the key or a time replaces all of it, so repeat the others: %s"
            .formatted(usedSpec.name(), usedSpec.describe().flags());
    return new FencelineException(error.getErrorCode(), error.getMessage() + ". " + detail, error);
  }
}
