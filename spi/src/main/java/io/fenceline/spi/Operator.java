package io.fenceline.spi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Declares an operator that flows can call. The class is public, has a public constructor without
 * parameters, and directly implements {@link TimeSeriesOperator} or {@link CrossSectionOperator}.
 *
 * <p>Each call gets a new instance and its own arrays, so no state passes between calls.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface Operator {
  /** The name that flows call. */
  String name();

  /** The names of the parameters that take expressions. */
  String[] arguments() default {"x"};

  /** The names of the parameters that take constant numbers. */
  String[] options() default {};
}
