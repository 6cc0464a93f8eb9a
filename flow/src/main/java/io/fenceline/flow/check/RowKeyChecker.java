package io.fenceline.flow.check;

import static java.util.Objects.requireNonNull;

import io.fenceline.flow.FlowDefinition;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.GroupedPlan;
import io.fenceline.flow.plan.Output;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.syntax.CompileException;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.Token;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks that a flow with a {@code key} statement has one result for each group. */
final class RowKeyChecker {
  private RowKeyChecker() {}

  /** Returns the plan to evaluate. {@code outputs} are those of {@code plan}, by name. */
  static Plan checkPlan(
      Plan plan,
      FlowDefinition definition,
      Token keyword,
      Map<String, Argument> outputs,
      @Nullable Token filterKeyword) {
    var grouped = new GroupedPlan(plan);
    for (Output output : plan.getOutputs()) {
      if (!grouped.isUniform(output.node())) {
        throw createError(
            requireNonNull(outputs.get(output.name())).position(),
            "The output '%s'".formatted(output.name()));
      }
    }
    if (filterKeyword != null && !grouped.isUniform(plan.getFilter().orElseThrow())) {
      throw createError(filterKeyword.position(), "The filter");
    }
    return grouped
        .bindOutputs(
            LanguageVersion.of(definition.formatVersion()),
            definition.listRowCalendars(plan.getSchedule()))
        .filter(bound -> !bound.isSummary())
        .orElseThrow(() ->
            keyword
                .position()
                .createError(
                    "A flow with the statement 'key' needs a statistic of its groups",
                    "Publish one such as cs_mean(x, by = g), where g is the expression after 'key'."));
  }

  private static CompileException createError(Position position, String subject) {
    return position.createError(
        subject + " can differ between the keys of one row",
        "With 'key g', combine statistics such as cs_mean(x, by = g), at_key(x, g) and global values. For a group's earlier bars, read this flow from another one.");
  }
}
