package io.fenceline.flow.operator;

import io.fenceline.core.ContentHash;
import java.util.List;

/** A verified jar of users' operators. */
public interface Plugin {
  /** Returns the hash of the jar's bytes. */
  ContentHash getId();

  List<OperatorDefinition> createDefinitions();
}
