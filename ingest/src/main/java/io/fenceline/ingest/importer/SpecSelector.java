package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.importer.SpecRegistry.Spec;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.table.SourceFile;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Selects the stored specification by which an import reads its files. */
final class SpecSelector {
  private SpecSelector() {}

  /**
   * Returns nothing if {@code request} is read by its own flags alone. {@code file} is its first.
   */
  static Optional<Spec> selectSpec(ImportRequest request, List<Spec> specs, SourceFile file) {
    SpecFlags given = SpecFlags.of(request);
    if (given.hasKeyOrTimeFlag()) {
      return Optional.empty();
    }
    List<Spec> candidates = given.hasKnownAt() ? listVintageSpecs(request, specs, file) : specs;
    if (request.spec() != null) {
      return candidates.stream().filter(spec -> spec.name().equals(request.spec())).findFirst();
    }
    if (candidates.stream().allMatch(spec -> spec.flags().valuesByName().isEmpty())) {
      return Optional.empty();
    }
    Optional<ColumnMapping> ownMapping = findMapping(request, file);
    if (ownMapping.filter(ColumnMapping::hasExportLayout).isPresent()) {
      return Optional.empty();
    }
    if (ownMapping.isEmpty() && candidates.size() == 1) {
      return Optional.of(candidates.getFirst());
    }
    List<Spec> matches =
        candidates.stream()
            .filter(spec -> matchesFile(spec.flags().applyTo(request), file, ownMapping))
            .toList();
    if (matches.isEmpty()
        ? ownMapping.isEmpty()
        : matches.stream().map(Spec::flags).distinct().count() > 1) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has the columns of %s of the specifications %s of dataset '%s'. Choose one with --spec NAME, or describe the file with its own flags"
              .formatted(
                  file.name(),
                  matches.isEmpty() ? "none" : "each",
                  (matches.isEmpty() ? candidates : matches).stream().map(Spec::name).toList(),
                  request.dataset()));
    }
    return matches.stream().findFirst();
  }

  /**
   * Returns the specifications for a file with {@code --known-at}. One that has that flag precedes
   * the others, which read a correction by their remaining flags.
   */
  private static List<Spec> listVintageSpecs(
      ImportRequest request, List<Spec> specs, SourceFile file) {
    Predicate<SpecFlags> readsFile = flags -> findMapping(flags.applyTo(request), file).isPresent();
    List<Spec> vintageSpecs = specs.stream().filter(spec -> spec.flags().hasKnownAt()).toList();
    if (request.spec() == null && vintageSpecs.stream().map(Spec::flags).anyMatch(readsFile)) {
      return vintageSpecs;
    }
    return specs.stream()
        .map(spec -> {
          if (spec.flags().hasKnownAt()) {
            return spec;
          }
          // A file that has the column of known times is refused, instead of storing it as a value.
          ReadOptions options = ReadOptions.orDefault(spec.flags().applyTo(request).options());
          return spec.withFlags(
              spec.flags().withoutKnownTimes(ColumnMapping.find(file, options).isPresent()));
        })
        .toList();
  }

  /**
   * Tells whether {@code request} gives other times or keys to a file that one specification alone
   * would read.
   */
  static boolean contradictsSpec(ImportRequest request, List<Spec> specs, SourceFile file) {
    SpecFlags flags = SpecFlags.of(request);
    if (!flags.hasKeyOrTimeFlag()
        || specs.stream().anyMatch(spec -> spec.flags().hasSameKeyAndTimeFlags(flags))) {
      return false;
    }
    ImportRequest plain = ImportRequest.of(request.dataset());
    return specs.stream()
            .filter(spec -> spec.flags().hasKeyOrTimeFlag())
            .filter(spec ->
                findMapping(spec.flags().applyTo(plain), file, spec.flags().hasKnownAt())
                    .isPresent())
            .count()
        == 1;
  }

  /**
   * A file that needs no flags matches only if {@code request} takes its key and times from the
   * same columns.
   */
  private static boolean matchesFile(
      ImportRequest request, SourceFile file, Optional<ColumnMapping> ownMapping) {
    boolean hasHeader = ReadOptions.orDefault(request.options()).columnNames().isEmpty();
    return findMapping(request, file)
        .filter(mapping ->
            ownMapping.stream()
                .allMatch(own ->
                    hasHeader
                        && mapping.fileKey() == null
                        && mapping.keyIndexes().equals(own.keyIndexes())
                        && mapping.eventTimeIndexes().equals(own.eventTimeIndexes())
                        && mapping.knownTimeIndexes().equals(own.knownTimeIndexes())))
        .isPresent();
  }

  /**
   * Returns nothing unless {@code request} finds its columns, and exactly one source of known
   * times.
   */
  private static Optional<ColumnMapping> findMapping(ImportRequest request, SourceFile file) {
    return findMapping(request, file, false);
  }

  private static Optional<ColumnMapping> findMapping(
      ImportRequest request, SourceFile file, boolean assumesKnownAt) {
    ReadOptions options = ReadOptions.orDefault(request.options());
    boolean hasKnownTimeFlag =
        assumesKnownAt
            || request.knownDelay() != null
            || options.knownAt() != null
            || options.knownTimeFromFilename() != null;
    return ColumnMapping.find(file, options)
        .filter(mapping -> mapping.knownTimeIndexes().isEmpty() == hasKnownTimeFlag);
  }
}
