package io.fenceline.flow.plan;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.RowCalendar;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.TypingRule;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Analyzes a plan with a {@code key} statement. A <em>group</em> is the keys with equal values of
 * that statement's expressions at a window's last bar. Immutable.
 */
public final class GroupedPlan {
  private final Plan plan;

  /** The nodes that are equal for all keys of a group. */
  private final BitSet uniformIds = new BitSet();

  /** Whether only a key's name decides its group, so that no key ever changes its group. */
  private final boolean hasFixedGroups;

  public GroupedPlan(Plan plan) {
    this.plan = plan;
    List<Node> nodes = plan.getNodes();
    var fixedIds = new BitSet();
    for (int id = 0; id < nodes.size(); id++) {
      fixedIds.set(
          id,
          switch (nodes.get(id)) {
            case Node.Key _, Node.Text _ -> true;
            case Node.StringCall call -> call.arguments().stream().allMatch(fixedIds::get);
            default -> false;
          });
    }
    hasFixedGroups = plan.getRowKeyIds().stream().allMatch(fixedIds::get);
    for (int id = 0; id < nodes.size(); id++) {
      uniformIds.set(
          id,
          plan.getTyping(id).global()
              || plan.getRowKeyIds().contains(id)
              || hasUniformResult(nodes.get(id)));
    }
  }

  /** Tells whether the node is proved to be equal for all keys of a group. */
  public boolean isUniform(int nodeId) {
    return uniformIds.get(nodeId);
  }

  private boolean hasUniformResult(Node node) {
    return switch (node) {
      case Node.Elementwise _, Node.StringCall _, Node.Predict _ ->
          node.arguments().stream().allMatch(this::isUniform);
      case Node.TimeSeries _ ->
          hasFixedGroups && node.arguments().stream().allMatch(this::isUniform);
      case Node.CrossSection call ->
          call.operator().getTypingRule() == TypingRule.GLOBAL
              && call.by().stream().allMatch(this::isUniform);
      case Node.Lookup lookup -> isUniform(lookup.key());
      default -> false;
    };
  }

  /**
   * Returns the plan in which each output that is not global is key-bound, so that a key without
   * records gives its group no row. Returns nothing if no expression shows which groups exist.
   *
   * @param rowCalendars used only before language version 6
   */
  public Optional<Plan> bindOutputs(LanguageVersion version, List<RowCalendar> rowCalendars) {
    var builder = new PlanBuilder(plan.getSchedule());
    var terms = new FlagTerms(builder);
    Optional<Term> keyPart =
        plan.getRowKeyIds().stream()
            .map(plan::getTerm)
            .filter(part -> part.getTyping().keyBound())
            .findFirst();
    if (keyPart.isPresent()) {
      return Optional.of(bindOutputs(builder, keyPart.get(), plan.getHeader()));
    }
    var legacy = GroupPresence.analyzeLegacyPlan(plan, terms, this::isUniform, plan.getSchedule());
    if (terms.isNone(legacy.createTerm())) {
      return Optional.empty();
    }
    var current = GroupPresence.analyzePlan(plan, terms, this::isUniform);
    if (version.isAtLeast(LanguageVersion.V6)
        && (legacy.dependsOnCalendar() || !current.hasSameAges(legacy))) {
      return Optional.of(
          bindOutputs(
              builder, current.createTerm(), plan.getHeader().withVersionedId(LanguageVersion.V6)));
    }
    Term presence =
        legacy.dependsOnCalendar()
            ? createLegacyPresence(terms, rowCalendars)
            : legacy.createTerm();
    return Optional.of(bindOutputs(builder, presence, plan.getHeader()));
  }

  private Plan bindOutputs(PlanBuilder builder, Term presence, Plan.Header header) {
    var terms = new FlagTerms(builder);
    builder.copyRoots(
        plan,
        plan::getTerm,
        id ->
            plan.getTyping(id).keyBound() || plan.getTyping(id).global()
                ? plan.getTerm(id)
                : terms.keepIfPresent(plan.getTerm(id), presence));
    return builder.buildFragment(header, 0);
  }

  /** Gives each window the presence of the calendar version under which it is published. */
  private Term createLegacyPresence(FlagTerms terms, List<RowCalendar> rowCalendars) {
    Schedule schedule = plan.getSchedule();
    Term presence = terms.none;
    Term lastTerm = terms.none;
    for (RowCalendar version : rowCalendars) {
      Schedule versionSchedule = schedule.withFirstCalendarChanges(version.changeCount());
      Term term =
          GroupPresence.analyzeLegacyPlan(plan, terms, this::isUniform, versionSchedule)
              .createTerm();
      if (terms.isNone(presence)) {
        presence = term;
      } else if (!term.getHash().equals(lastTerm.getHash())) {
        presence = terms.selectFromBar(schedule.findBar(version.afterTime() + 1), term, presence);
      }
      lastTerm = term;
    }
    return presence;
  }
}
