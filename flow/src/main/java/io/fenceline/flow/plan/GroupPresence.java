package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * Finds the keys that give their group a row: those with a value for one of the groups' statistics
 * or lookups, at a bar at which the flow reads it.
 */
final class GroupPresence {
  private final Plan plan;
  private final FlagTerms terms;
  private final IntPredicate isUniform;
  private final Schedule schedule;
  private final boolean isLegacy;

  /** The key-bound values, by the id of the node that introduces them. */
  private final Map<Integer, Term> valuesById = new HashMap<>();

  /** The greatest age at which a window reads each of {@link #valuesById}. */
  private final SortedMap<Integer, Integer> agesById = new TreeMap<>();

  private boolean countsSessionBars;

  private GroupPresence(
      Plan plan, FlagTerms terms, IntPredicate isUniform, Schedule schedule, boolean isLegacy) {
    this.plan = plan;
    this.terms = terms;
    this.isUniform = isUniform;
    this.schedule = schedule;
    this.isLegacy = isLegacy;
    List<Map<Integer, Integer>> nodeAges = new ArrayList<>();
    plan.getNodes().forEach(node -> nodeAges.add(deriveAges(node, nodeAges)));
    plan.streamRootIds().forEach(id -> addAges(agesById, nodeAges.get(id), 0));
  }

  /** Applies the rule of language version 6, which reads no session after a window. */
  static GroupPresence analyzePlan(Plan plan, FlagTerms terms, IntPredicate isUniform) {
    return new GroupPresence(plan, terms, isUniform, plan.getSchedule(), false);
  }

  /**
   * Applies the earlier rule, which ignores lookups, and counts each session and window as the
   * longest of {@code schedule}.
   */
  static GroupPresence analyzeLegacyPlan(
      Plan plan, FlagTerms terms, IntPredicate isUniform, Schedule schedule) {
    return new GroupPresence(plan, terms, isUniform, schedule, true);
  }

  /** Tells whether the earlier rule depends on the calendar's longest session or window. */
  boolean dependsOnCalendar() {
    return countsSessionBars;
  }

  /** Tells whether both have the same values, up to the same ages. */
  boolean hasSameAges(GroupPresence other) {
    return indexAgesByValue().equals(other.indexAgesByValue());
  }

  /** Returns a term that is set for the keys that give their group a row. */
  Term createTerm() {
    return mergeValues(agesById);
  }

  private Map<Term, Integer> indexAgesByValue() {
    Map<Term, Integer> ages = new HashMap<>();
    agesById.forEach((id, age) -> ages.merge(getValue(id), age, Math::max));
    return ages;
  }

  private Map<Integer, Integer> deriveAges(Node node, List<Map<Integer, Integer>> nodeAges) {
    int id = nodeAges.size();
    SortedMap<Integer, Integer> argumentAges = new TreeMap<>();
    node.arguments().forEach(argument -> addAges(argumentAges, nodeAges.get(argument), 0));
    if (node instanceof Node.State) {
      boolean hasUnevenWindows =
          schedule.getCalendar() != null
              && schedule.getWindowDuration() != schedule.getBarDuration();
      countsSessionBars |= hasUnevenWindows && !argumentAges.isEmpty();
      addAges(
          agesById,
          argumentAges,
          hasUnevenWindows && !isLegacy ? 0 : schedule.getMaxBarsPerWindow() - 1);
      return Map.of();
    }
    int reach = Math.toIntExact(Term.computeReach(node, schedule));
    if (node.countsSessions() && reach > 0 && !argumentAges.isEmpty()) {
      countsSessionBars = true;
      if (!isLegacy) {
        valuesById.put(id, terms.extendOverReach(mergeValues(argumentAges), node));
        return Map.of(id, 0);
      }
    }
    Map<Integer, Integer> ages = new HashMap<>();
    addAges(ages, argumentAges, reach);
    findMemberValue(node, id)
        .ifPresent(value -> {
          valuesById.put(id, value);
          ages.put(id, 0);
        });
    return ages;
  }

  private Optional<Term> findMemberValue(Node node, int id) {
    List<Integer> valueIds =
        switch (node) {
          case Node.CrossSection call when call.by().isPresent() -> call.values();
          case Node.Lookup lookup when !isLegacy && !plan.getTyping(id).global() ->
              List.of(lookup.value());
          default -> List.of();
        };
    return valueIds.stream()
        .map(plan::getTerm)
        .filter(value -> isUniform.test(id) && value.getTyping().keyBound())
        .findFirst();
  }

  private Term mergeValues(SortedMap<Integer, Integer> ages) {
    return terms.merge(
        ages.entrySet().stream()
            .map(entry -> terms.extend(getValue(entry.getKey()), entry.getValue(), Scope.ALL)));
  }

  private Term getValue(int id) {
    return Objects.requireNonNull(valuesById.get(id));
  }

  private static void addAges(Map<Integer, Integer> target, Map<Integer, Integer> ages, int reach) {
    ages.forEach((id, age) -> target.merge(id, age + reach, Math::max));
  }
}
