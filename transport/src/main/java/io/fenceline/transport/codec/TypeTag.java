package io.fenceline.transport.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The number that identifies a record among the subtypes of a sealed interface. Every stored
 * subtype has one. A released number is never changed or reused.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface TypeTag {
  int value();
}
