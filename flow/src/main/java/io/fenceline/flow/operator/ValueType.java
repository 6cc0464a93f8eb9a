package io.fenceline.flow.operator;

/** The type of an expression. Booleans and integers are numbers. */
public enum ValueType {
  NUMBER,
  STRING
}
