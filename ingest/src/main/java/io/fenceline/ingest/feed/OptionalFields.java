package io.fenceline.ingest.feed;

import static io.fenceline.ingest.table.ColumnNames.normalizeName;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.EditDistance;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.ColumnNames;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fields that a source's options name and a record may omit. Immutable. */
public final class OptionalFields {
  private static final int MAX_EDIT_COUNT = 2;
  private static final int CHARACTERS_PER_EDIT = 4;

  private final List<String> names;

  /** The names of the key, event time and record id that the options give. */
  private final List<String> requiredNames;

  /** The normalized names of all fields that are selected by name, optional or not. */
  private final Set<String> selectedNames;

  public OptionalFields(ReadOptions options) {
    names =
        Stream.of(
                Stream.of(options.deleted(), options.knownTime()).filter(Objects::nonNull),
                options.columns().stream(),
                options.types().keySet().stream().sorted(),
                options.columnNullValues().keySet().stream())
            .flatMap(stream -> stream)
            .distinct()
            .toList();
    requiredNames =
        Stream.of(
                options.key().stream(),
                Stream.ofNullable(options.eventTime()).flatMap(name -> Stream.of(name.split(","))),
                Stream.ofNullable(options.recordId()))
            .flatMap(stream -> stream)
            .toList();
    selectedNames =
        Stream.of(
                names.stream(),
                requiredNames.stream(),
                Stream.ofNullable(options.eventTime()),
                ReadOptions.DEFAULT_NAMES.stream())
            .flatMap(stream -> stream)
            .map(ColumnNames::normalizeName)
            .collect(Collectors.toSet());
  }

  public boolean isSelected(String field) {
    return selectedNames.contains(normalizeName(field));
  }

  public boolean hasSelectedChild(String path) {
    String prefix = normalizeName(path + ".");
    return selectedNames.stream().anyMatch(name -> name.startsWith(prefix));
  }

  /** Returns the optional names that none of {@code fields} matches. */
  public List<String> listAbsentNames(Collection<String> fields) {
    return listUnmatchedNames(names, fields);
  }

  private static List<String> listUnmatchedNames(List<String> names, Collection<String> fields) {
    Set<String> presentNames =
        fields.stream().map(ColumnNames::normalizeName).collect(Collectors.toSet());
    return names.stream().filter(name -> !presentNames.contains(normalizeName(name))).toList();
  }

  /** Returns the optional, required and record id names that one of {@code fields} matches. */
  public List<String> listPresentNames(Collection<String> fields) {
    List<String> trackedNames =
        Stream.of(names, requiredNames, List.of(ReadOptions.RECORD_ID))
            .flatMap(List::stream)
            .toList();
    List<String> absentNames = listUnmatchedNames(trackedNames, fields);
    return trackedNames.stream().filter(name -> !absentNames.contains(name)).toList();
  }

  /** Refuses an unselected field that resembles a name which none of {@code seenNames} matches. */
  public void checkSpelling(
      String recordName, Collection<String> fields, Collection<String> seenNames) {
    List<String> checkedNames = Stream.concat(names.stream(), requiredNames.stream()).toList();
    for (String name : listUnmatchedNames(checkedNames, seenNames)) {
      for (String field : fields) {
        if (!isSelected(field) && isSimilar(normalizeName(name), normalizeName(field))) {
          throw new FencelineException(
              ErrorCode.INVALID_ARGUMENT,
              "%s has field '%s', and no record has had '%s'. Add the source again with the name corrected, or name '%2$s' in --columns or --type if it is another field"
                  .formatted(recordName, field, name));
        }
      }
    }
  }

  /** Names that differ only in digits, such as {@code bid_1} and {@code bid_2}, are distinct. */
  private static boolean isSimilar(String name, String field) {
    // A swap of two letters counts as two edits.
    boolean isAnagram =
        Arrays.equals(name.chars().sorted().toArray(), field.chars().sorted().toArray());
    // Short names with different initials, such as bid and mid, are distinct.
    int weightedLength = name.length() + (name.regionMatches(0, field, 0, 1) ? 1 : 0);
    int maxEditCount =
        isAnagram ? MAX_EDIT_COUNT : Math.min(MAX_EDIT_COUNT, weightedLength / CHARACTERS_PER_EDIT);
    return EditDistance.computeDistance(name, field) <= maxEditCount
        && !name.replaceAll("\\d", "").equals(field.replaceAll("\\d", ""));
  }
}
