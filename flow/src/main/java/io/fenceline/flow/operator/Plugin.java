package io.fenceline.flow.operator;

import io.fenceline.core.ContentHash;
import java.util.List;

/** A verified jar or Python file of users' operators. */
public interface Plugin {
  /** Returns the hash of the stored bytes. */
  ContentHash getId();

  List<OperatorDefinition> createDefinitions();
}
