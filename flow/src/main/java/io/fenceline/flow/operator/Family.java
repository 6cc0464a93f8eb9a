package io.fenceline.flow.operator;

/** The kind of an operator, which decides its plan node and its kernel interface. */
public enum Family {
  ELEMENTWISE,
  AGGREGATE,
  RECORD_JOIN,
  TIME_SERIES,
  /** Reads the last bars of all keys. */
  PANEL,
  CROSS_SECTION,
  /** Has a plan node of its own. */
  SPECIAL
}
