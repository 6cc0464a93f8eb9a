package io.fenceline.ingest.importer;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.SourceLayout;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.Codec;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.SourceMetadata;
import io.fenceline.ingest.importer.SpecRegistry.Spec;
import io.fenceline.ingest.mapping.ColumnMapping;
import io.fenceline.ingest.mapping.SpecPremises;
import io.fenceline.ingest.mapping.TimeRules;
import io.fenceline.ingest.table.ColumnNames;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.ingest.table.TableReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares the files of one request with one specification. Thread-safe. */
final class SpecMatcher {
  /**
   * @param flags the specification's, without those for which the file has no use
   * @param hasKnownAt whether the request has {@code --known-at}
   */
  record Match(Spec spec, SpecFlags flags, ColumnMapping mapping, boolean hasKnownAt) {
    boolean isExact() {
      return flags.equals(spec.flags());
    }

    boolean keepsKnownTimes() {
      return flags.hasKnownAt() == spec.flags().hasKnownAt()
          && flags.hasSameKeyAndTimeFlags(spec.flags())
          && flags.hasKnownAt() == hasKnownAt;
    }

    /** Rows that were cut from an export have record ids, even if their source has none. */
    boolean canChangeExportedRows() {
      SourceLayout layout = spec.version().layout();
      return (layout == null ? !keepsKnownTimes() : !layout.hasRecordId())
          && mapping
              .names()
              .containsAll(List.of(ReadOptions.KEY, ReadOptions.EVENT_TIME, ReadOptions.RECORD_ID))
          && flags.withoutKnownTimes(false).changesExports();
    }
  }

  private final Spec spec;
  private final @Nullable SourceLayout layout;
  private final ImportRequest request;
  private final ReadOptions given;
  private final Schema datasetSchema;
  private final List<String> datasetNames;
  private final Map<SpecFlags, ImportRequest> requestsByFlags = new ConcurrentHashMap<>();

  SpecMatcher(Spec spec, ImportRequest request, Schema datasetSchema) {
    this.spec = spec;
    this.request = request;
    this.datasetSchema = datasetSchema;
    layout = spec.version().layout();
    given = ReadOptions.orDefault(request.options());
    datasetNames = SourceMetadata.listValueNames(datasetSchema);
  }

  Spec getSpec() {
    return spec;
  }

  /**
   * Throws the difference if the specification cannot read {@code file}. Without {@code
   * checksPremises}, only its columns count.
   */
  Match matchFile(SourceFile file, boolean checksPremises) {
    applyFlags(spec.flags()).checkFileName();
    ReadOptions storedOptions = getOptions(spec.flags());
    var premises = new SpecPremises(storedOptions, given, layout);
    if (checksPremises) {
      premises.checkEncoding(file);
    }
    try (TableReader table = TableReader.open(file, storedOptions.withoutFooter())) {
      List<String> names = table.getColumnNames();
      SpecFlags completeFlags = selectKnownTimes(names);
      SpecFlags flags =
          changesSpec() && completeFlags.equals(spec.flags())
              ? completeFlags
              : omitAbsentColumns(completeFlags, names);
      ColumnMapping mapping = ColumnMapping.resolve(table, getOptions(flags));
      if (!flags.equals(completeFlags) && hasNewColumn(mapping)) {
        // It can be the absent column under another name. This throws the error for that one.
        var _ = ColumnMapping.resolve(table, getOptions(completeFlags));
      }
      TimeRules.checkKnownTimeSource(
          file, mapping, getOptions(flags), applyFlags(flags).knownDelay() != null);
      if (checksPremises) {
        premises.checkLayout(table, mapping, datasetSchema);
        if (request.spec() == null && !hadColumn(ReadOptions.KEY)) {
          premises.checkFileKey(file, mapping);
        }
      }
      return new Match(spec, flags, mapping, given.knownAt() != null);
    }
  }

  /**
   * Tells whether a file that needs no flags, and that this specification can read, may still be
   * one of another source, whose key column or header the specification would ignore.
   */
  boolean overridesDefaultColumns() {
    ReadOptions options = getOptions(spec.flags());
    return (options.keyFromFilename() && !hadColumn(ReadOptions.KEY) && options.key().isEmpty())
        || skipsDefaultHeader();
  }

  /** Tells whether this specification would ignore a header that its source has never had. */
  boolean skipsDefaultHeader() {
    return overridesDefaultHeader() && !replacedDefaultHeader();
  }

  boolean overridesDefaultHeader() {
    return !getOptions(spec.flags()).columnNames().isEmpty();
  }

  /**
   * Tells whether a file that needs no flags shares no column of its key and times with this
   * specification's source, and would get the same values by its flags.
   */
  boolean isOtherSource(List<String> names) {
    ReadOptions options = getOptions(spec.flags());
    if (spec.flags().convertsValues()) {
      return false;
    }
    if (overridesDefaultHeader()) {
      return !replacedDefaultHeader();
    }
    List<String> ownNames =
        Stream.concat(
                options.key().stream(),
                Stream.of(
                        options.eventTime(),
                        options.knownTime(),
                        options.recordId(),
                        options.deleted())
                    .filter(Objects::nonNull)
                    .flatMap(name -> Stream.of(name.split(",", -1))))
            .filter(name -> !ColumnNames.hasMatch(ReadOptions.DEFAULT_NAMES, name))
            .toList();
    boolean hasDefaultKey = ColumnNames.hasMatch(options.key(), ReadOptions.KEY);
    boolean hasOtherKey = !options.key().isEmpty() && !hasDefaultKey;
    boolean hasOtherTime =
        !ColumnNames.hasMatch(List.of(options.getEventTimeName()), ReadOptions.EVENT_TIME);
    return (hasOtherKey || hasOtherTime)
        && !(hasDefaultKey && (options.key().size() > 1 || options.keyFromFilename()))
        && ownNames.stream().noneMatch(name -> ColumnNames.hasMatch(names, name))
        && !(hasOtherTime ? hadColumn(ReadOptions.EVENT_TIME) : hadColumn(ReadOptions.KEY));
  }

  /** Such an import stores the flags by which it reads, so it must not drop any. */
  private boolean changesSpec() {
    return request.spec() != null && !SpecFlags.of(applyFlags(spec.flags())).equals(spec.flags());
  }

  private boolean replacedDefaultHeader() {
    return layout != null && layout.replacedHeader().contains(ReadOptions.EVENT_TIME);
  }

  /** Tells whether the source has had a column with a role's default name, but not that role. */
  private boolean hadColumn(String defaultName) {
    return ColumnNames.hasMatch(datasetNames, defaultName + "_value")
        || SpecPremises.isIgnored(layout, defaultName);
  }

  /** A correction states its own known times, with {@code --known-at} or in the default column. */
  private SpecFlags selectKnownTimes(List<String> names) {
    SpecFlags flags = spec.flags();
    if (given.knownAt() != null && !flags.hasKnownAt()) {
      // A file that has the column of known times is refused, instead of storing it as a value.
      String column = getOptions(flags).knownTime();
      return flags.withoutKnownTimes(column != null && ColumnMapping.hasTimeColumn(names, column));
    }
    return flags.hasKnownTimeRule() && ColumnNames.hasMatch(names, ReadOptions.KNOWN_TIME)
        ? flags.withoutKnownTimes(false)
        : flags;
  }

  /** A delivery may omit the column of deletions, and some of the selected value columns. */
  private SpecFlags omitAbsentColumns(SpecFlags flags, List<String> names) {
    ReadOptions options = getOptions(flags);
    SpecFlags result = flags;
    String deleted = options.deleted();
    if (given.deleted() == null && deleted != null && !ColumnNames.hasMatch(names, deleted)) {
      result = result.withFlag("deleted", null);
    }
    List<String> columns =
        options.columns().stream().filter(name -> ColumnNames.hasMatch(names, name)).toList();
    return given.columns().isEmpty() && !columns.isEmpty() && !columns.equals(options.columns())
        ? result.withFlag("columns", Codec.toJson(columns))
        : result;
  }

  private boolean hasNewColumn(ColumnMapping mapping) {
    return Stream.concat(
            mapping.valueIndexes().stream().map(mapping.names()::get),
            mapping.listIgnoredNames().stream())
        .anyMatch(name ->
            !name.isBlank() && !ColumnNames.hasMatch(datasetNames, name) && !hadColumn(name));
  }

  private ImportRequest applyFlags(SpecFlags flags) {
    return requestsByFlags.computeIfAbsent(flags, _ -> flags.applyTo(request));
  }

  private ReadOptions getOptions(SpecFlags flags) {
    return ReadOptions.orDefault(applyFlags(flags).options());
  }
}
