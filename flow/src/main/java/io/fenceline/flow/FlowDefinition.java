package io.fenceline.flow;

import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.CalendarChange;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.UpstreamBinding.SourceDataset;
import io.fenceline.flow.operator.LanguageVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything from which any node compiles the same plan, without access to the catalog.
 *
 * @param formatVersion also the number of the {@link LanguageVersion} by which it is compiled
 * @param parameters the overrides of {@code param} values
 * @param calendars the flow's calendar by name, unless it is built in
 * @param plugins the content of each plug-in's jar by name
 * @param calendarChanges an entry for the flow's calendar and those of its input flows. Later
 *     changes give the same flow id. Null in a definition of release 0.3.0 or earlier
 * @param rowCalendars by change key, in ascending order of time. Null stands for {@code
 *     calendarChanges} at all times, and is the only value from language version 6 on
 */
public record FlowDefinition(
    int formatVersion,
    FlowSource source,
    Map<String, Double> parameters,
    Map<String, DatasetBinding> datasets,
    Map<String, Calendar> calendars,
    Map<String, byte[]> plugins,
    @Nullable Map<String, List<CalendarChange>> calendarChanges,
    @Nullable Map<String, List<RowCalendar>> rowCalendars)
    implements FlowEnvironment {
  public static final int FORMAT_VERSION = LanguageVersion.CURRENT.getNumber();

  private record Header(int formatVersion) {}

  public FlowDefinition(
      int formatVersion,
      FlowSource source,
      Map<String, Double> parameters,
      Map<String, DatasetBinding> datasets,
      Map<String, Calendar> calendars,
      Map<String, byte[]> plugins,
      @Nullable Map<String, List<CalendarChange>> calendarChanges) {
    this(formatVersion, source, parameters, datasets, calendars, plugins, calendarChanges, null);
  }

  public static FlowDefinition decode(byte[] bytes) {
    int version = Codec.decode(bytes, Header.class).formatVersion();
    if (version < 1 || version > FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Flow definition has formatVersion=%s, but this release reads only 1 to %s"
              .formatted(version, FORMAT_VERSION));
    }
    return Codec.decode(bytes, FlowDefinition.class);
  }

  /** Lists the datasets that the flow reads, directly or through other flows. */
  public List<SourceDataset> listSourceDatasets() {
    return datasets.entrySet().stream()
        .flatMap(entry ->
            entry.getValue().upstream() != null
                ? entry.getValue().upstream().datasets().stream()
                : Stream.of(new SourceDataset(entry.getKey(), entry.getValue().datasetId())))
        .distinct()
        .toList();
  }

  public Set<String> listSourceNames() {
    return listSourceDatasets().stream().map(SourceDataset::name).collect(Collectors.toSet());
  }

  /** Returns the changes that it has of each calendar, by change key. */
  public Map<ContentHash, List<CalendarChange>> groupCalendarChanges() {
    Map<ContentHash, List<CalendarChange>> changesByKey = new HashMap<>();
    if (calendarChanges != null) {
      calendarChanges.forEach((key, changes) -> changesByKey.put(ContentHash.parse(key), changes));
    }
    return changesByKey;
  }

  public byte[] encode() {
    return Codec.encode(this);
  }

  @Override
  public Optional<DatasetBinding> findDataset(String name) {
    return Optional.ofNullable(datasets.get(name));
  }

  @Override
  public Optional<Calendar> findCalendar(String name) {
    return Optional.ofNullable(calendars.get(name));
  }

  @Override
  public List<CalendarChange> listCalendarChanges(ContentHash changeKey) {
    return calendarChanges == null
        ? List.of()
        : calendarChanges.getOrDefault(changeKey.toString(), List.of());
  }

  @Override
  public Optional<byte[]> findPlugin(String name) {
    return Optional.ofNullable(plugins.get(name));
  }

  @Override
  public boolean isStored() {
    return true;
  }

  /** Returns this definition with {@code overrides} in place of its parameters of those names. */
  public FlowDefinition withParameters(Map<String, Double> overrides) {
    Map<String, Double> newParameters = new TreeMap<>(parameters);
    newParameters.putAll(overrides);
    return new FlowDefinition(
        formatVersion,
        source,
        newParameters,
        datasets,
        calendars,
        plugins,
        calendarChanges,
        rowCalendars);
  }

  /**
   * Returns this definition with other changes of the calendars that it has entries for. Each new
   * change is the {@link RowCalendar} of the windows that were not fixed before it.
   */
  public FlowDefinition withCalendarChanges(Function<ContentHash, List<CalendarChange>> changes) {
    Map<String, List<CalendarChange>> newChanges = new TreeMap<>();
    Map<String, List<RowCalendar>> newRowCalendars = new TreeMap<>();
    groupCalendarChanges()
        .forEach((key, oldChanges) -> {
          List<CalendarChange> list = changes.apply(key);
          List<RowCalendar> versions = new ArrayList<>(listRowCalendars(key));
          for (int index = oldChanges.size(); index < list.size(); index++) {
            long fixedTime = list.get(index).fixedTime();
            versions.removeIf(version -> version.afterTime() >= fixedTime);
            versions.add(new RowCalendar(fixedTime, index + 1));
          }
          newChanges.put(key.toString(), list);
          newRowCalendars.put(key.toString(), versions);
        });
    return createCopy(
        newChanges, newChanges.equals(calendarChanges) ? rowCalendars : newRowCalendars);
  }

  /** Lists the versions of the calendar of {@code schedule} that decide the groups' rows. */
  public List<RowCalendar> listRowCalendars(Schedule schedule) {
    return findChangeKey(schedule).map(this::listRowCalendars).orElse(List.of());
  }

  /** Returns this definition with other {@link #listRowCalendars} for {@code schedule}. */
  public FlowDefinition withRowCalendars(Schedule schedule, List<RowCalendar> versions) {
    return findChangeKey(schedule)
        .map(key -> createCopy(calendarChanges, Map.of(key.toString(), versions)))
        .orElse(this);
  }

  private List<RowCalendar> listRowCalendars(ContentHash changeKey) {
    List<RowCalendar> versions =
        rowCalendars == null ? null : rowCalendars.get(changeKey.toString());
    return versions == null
        ? List.of(new RowCalendar(Long.MIN_VALUE, listCalendarChanges(changeKey).size()))
        : versions;
  }

  private static Optional<ContentHash> findChangeKey(Schedule schedule) {
    return Optional.ofNullable(schedule.getCalendar()).map(BuiltInCalendars::getChangeKey);
  }

  private FlowDefinition createCopy(
      @Nullable Map<String, List<CalendarChange>> newChanges,
      @Nullable Map<String, List<RowCalendar>> newRowCalendars) {
    boolean needsRowCalendars = !LanguageVersion.of(formatVersion).isAtLeast(LanguageVersion.V6);
    return new FlowDefinition(
        formatVersion,
        source,
        parameters,
        datasets,
        calendars,
        plugins,
        newChanges,
        needsRowCalendars ? newRowCalendars : null);
  }
}
