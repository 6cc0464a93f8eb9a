package io.fenceline.flow.plan;

import io.fenceline.core.record.Schema;
import io.fenceline.flow.operator.LanguageVersion;
import java.util.function.Function;

/** Adds the {@link FailureCheck}s to a flow's plan. They change neither its id nor its values. */
public final class FailureChecks {
  private FailureChecks() {}

  public static Plan addChecks(
      Plan original, Function<Input, Schema> schemas, LanguageVersion version) {
    // A stored flow must give the rounded values that it has published.
    var uses = version.isAtLeast(LanguageVersion.V5) ? new IntegerUses(schemas) : null;
    return LookbackChecks.addChecks(PluginChecks.addChecks(original), uses);
  }
}
