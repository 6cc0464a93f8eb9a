package io.fenceline.flow.plan;

import io.fenceline.core.record.Schema;
import java.util.function.Function;

/** Adds the {@link FailureCheck}s to a flow's plan. They change neither its id nor its values. */
public final class FailureChecks {
  private FailureChecks() {}

  public static Plan addChecks(Plan original, Function<Input, Schema> schemas) {
    return LookbackChecks.addChecks(PluginChecks.addChecks(original), new IntegerUses(schemas));
  }
}
