package io.fenceline.flow.plan;

import io.fenceline.core.record.Schema;
import io.fenceline.flow.operator.LanguageVersion;
import java.util.function.Function;

/** Adds the {@link FailureCheck}s to a flow's plan. They do not change its values. */
public final class FailureChecks {
  private FailureChecks() {}

  public static Plan addChecks(
      Plan original, Function<Input, Schema> schemas, LanguageVersion version) {
    return LookbackChecks.addChecks(
        PluginChecks.addChecks(original), new IntegerUses(schemas), version);
  }
}
