package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.SourceLayout;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.importer.SpecMatcher.Match;
import io.fenceline.ingest.importer.SpecRegistry.Spec;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.ExportLayout;
import io.fenceline.ingest.table.SourceFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the stored specification that reads a file of a request without flags for the key or
 * times. Thread-safe.
 *
 * <p>Invariant: a file is read by exactly one specification, or refused. Only an export and a file
 * of another source with the default columns are read by none. An export adds no row if a
 * specification can read it as other rows.
 */
final class SpecSelector {
  /**
   * @param flags those of {@code spec} that apply to the file
   * @param newRowError refuses the import if it would store a row
   */
  record Reading(
      @Nullable Spec spec,
      SpecFlags flags,
      boolean isExport,
      @Nullable FencelineException newRowError) {
    static final Reading WITHOUT_SPEC = new Reading(null, SpecFlags.NONE, false, null);

    String describe() {
      return spec == null
          ? "no specification"
          : "the specification '%s' (%s)"
              .formatted(spec.getName(), flags.describe(spec.getName(), null).flags());
    }
  }

  private final ImportRequest request;
  private final ReadOptions given;
  private final List<SpecMatcher> matchers;

  /** {@code specs} has only the one that {@code request} names, if it names one. */
  SpecSelector(ImportRequest request, List<Spec> specs, Schema datasetSchema) {
    this.request = request;
    given = ReadOptions.orDefault(request.options());
    matchers = specs.stream().map(spec -> new SpecMatcher(spec, request, datasetSchema)).toList();
  }

  Reading selectReading(SourceFile file) {
    return selectReading(file, true);
  }

  /** Returns the reading of any file that has the columns of {@code file} and can be read. */
  Reading selectByColumns(SourceFile file) {
    return selectReading(file, false);
  }

  private Reading selectReading(SourceFile file, boolean checksPremises) {
    Map<SpecMatcher, Match> matches = new LinkedHashMap<>();
    Map<Spec, FencelineException> differences = new LinkedHashMap<>();
    for (SpecMatcher matcher : matchers) {
      try {
        matches.put(matcher, matcher.matchFile(file, checksPremises));
      } catch (FencelineException e) {
        if (!isRefusal(e)) {
          throw e;
        }
        differences.put(matcher.getSpec(), e);
      }
    }
    Optional<ColumnMapping> defaultMapping =
        request.spec() == null ? findDefaultMapping(file, matches) : Optional.empty();
    if (defaultMapping.filter(each -> ExportLayout.containsExportNames(each.names())).isPresent()) {
      return selectExportReading(file, matches);
    }
    if (defaultMapping.isPresent()) {
      List<String> names = defaultMapping.get().names();
      if (matches.keySet().stream().allMatch(SpecMatcher::overridesDefaultColumns)) {
        if (matchers.stream().allMatch(matcher -> matcher.isOtherSource(names))) {
          return Reading.WITHOUT_SPEC;
        }
        if (!matches.isEmpty()) {
          throw createAmbiguityError(file, "the default columns", List.copyOf(matches.values()));
        }
      }
      matches.keySet().removeIf(SpecMatcher::overridesDefaultColumns);
    }
    if (matches.isEmpty()) {
      throw createMismatchError(file, differences, defaultMapping.isPresent());
    }
    List<Match> candidates = List.copyOf(matches.values());
    // Rows that were cut from an export look like a correction with a column of known times.
    if (defaultMapping.isPresent()
        && given.knownAt() == null
        && candidates.stream().noneMatch(Match::keepsKnownTimes)
        && candidates.stream().anyMatch(match -> match.flags().changesExports())) {
      throw createAmbiguityError(file, "the default columns", candidates);
    }
    if (request.spec() == null && candidates.stream().anyMatch(Match::canChangeExportedRows)) {
      throw createAmbiguityError(
          file, "the key, event time and record id of an export", candidates);
    }
    return selectMatch(file, candidates);
  }

  /** Tells whether an error is about a file or a flag, and not about the cluster. */
  static boolean isRefusal(FencelineException error) {
    return error.getErrorCode() == ErrorCode.INVALID_INPUT
        || error.getErrorCode() == ErrorCode.INVALID_ARGUMENT;
  }

  /** Adds the specification to the refusal of a file. */
  static FencelineException extendError(FencelineException error, Spec spec) {
    String detail =
        "The import read by the specification '%s'. A flag for the key or a time replaces all of it, so repeat the others: %s"
            .formatted(spec.getName(), spec.describe().flags());
    return spec.flags().equals(SpecFlags.NONE)
        ? error
        : new FencelineException(error.getErrorCode(), error.getMessage() + ". " + detail, error);
  }

  /** Returns nothing unless the request's own flags can read {@code file}. */
  private Optional<ColumnMapping> findDefaultMapping(
      SourceFile file, Map<SpecMatcher, Match> matches) {
    // A search for a header that the file lacks is slow.
    boolean lacksEventTime =
        matches.entrySet().stream()
            .anyMatch(each ->
                !each.getKey().overridesDefaultHeader()
                    && !ColumnNames.hasMatch(
                        each.getValue().mapping().names(), ReadOptions.EVENT_TIME));
    return lacksEventTime
        ? Optional.empty()
        : ColumnMapping.find(file, given.withoutFooter())
            .filter(mapping -> mapping.knownTimeIndexes().isEmpty() == (given.knownAt() != null));
  }

  /** An export has converted rows, but a source's own files can have its layout too. */
  private Reading selectExportReading(SourceFile file, Map<SpecMatcher, Match> matches) {
    List<Match> candidates = new ArrayList<>();
    matches.forEach((matcher, match) -> {
      SourceLayout layout = match.spec().version().layout();
      if (layout == null
          ? match.isExact() && !matcher.overridesDefaultColumns()
          : layout.isExport()) {
        candidates.add(match);
      }
    });
    if (candidates.stream().anyMatch(match -> match.flags().changesExports())) {
      throw createAmbiguityError(file, "the columns of an export", candidates);
    }
    if (!candidates.isEmpty()) {
      return selectMatch(file, candidates);
    }
    // A delivery can have gained these columns. Only an export repeats the stored rows.
    List<Match> converting =
        matches.entrySet().stream()
            .filter(each -> !each.getKey().skipsDefaultHeader())
            .map(Map.Entry::getValue)
            .filter(match -> match.flags().changesDeliveries())
            .toList();
    return new Reading(
        null,
        SpecFlags.NONE,
        true,
        converting.isEmpty()
            ? null
            : createAmbiguityError(file, "the columns of an export", converting));
  }

  /**
   * A specification whose source of known times the file has precedes the others, if they agree on
   * its keys and event times. Otherwise the file can be a correction for any of them.
   */
  private Reading selectMatch(SourceFile file, List<Match> matches) {
    List<Match> sameSource = matches.stream().filter(Match::keepsKnownTimes).toList();
    SpecFlags firstFlags = matches.getFirst().flags().withoutKnownTimes(false);
    boolean haveSameRecords =
        matches.stream()
            .allMatch(
                match -> match.flags().withoutKnownTimes(false).hasSameKeyAndTimeFlags(firstFlags));
    List<Match> candidates = sameSource.isEmpty() || !haveSameRecords ? matches : sameSource;
    if (candidates.stream().map(Match::flags).distinct().count() > 1) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s has the columns of each of the specifications %s of dataset '%s'. Choose one with --spec NAME, or describe the file with its own flags"
              .formatted(file.name(), listNames(candidates), request.dataset()));
    }
    return new Reading(candidates.getFirst().spec(), candidates.getFirst().flags(), false, null);
  }

  private FencelineException createAmbiguityError(
      SourceFile file, String columns, List<Match> matches) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "%s has %s, but the specifications %s of dataset '%s' can read it too, and would change its rows. Choose one with --spec NAME, or pass --key symbol to read it as it is"
            .formatted(file.name(), columns, listNames(matches), request.dataset()));
  }

  private FencelineException createMismatchError(
      SourceFile file, Map<Spec, FencelineException> differences, boolean hasDefaultColumns) {
    String remedy =
        hasDefaultColumns
            ? ". To read its default columns without a specification, pass --key symbol"
            : "";
    if (differences.size() == 1) {
      Spec spec = differences.keySet().iterator().next();
      FencelineException error = extendError(differences.values().iterator().next(), spec);
      return new FencelineException(error.getErrorCode(), error.getMessage() + remedy, error);
    }
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "%s has the columns of none of the specifications %s of dataset '%s'. Describe the file with its own flags%s. %s"
            .formatted(
                file.name(),
                differences.keySet().stream().map(Spec::getName).toList(),
                request.dataset(),
                remedy,
                differences.entrySet().stream()
                    .map(each ->
                        "By '%s': %s"
                            .formatted(each.getKey().getName(), each.getValue().getMessage()))
                    .collect(Collectors.joining(". "))));
  }

  private static List<String> listNames(List<Match> matches) {
    return matches.stream().map(match -> match.spec().getName()).toList();
  }
}
