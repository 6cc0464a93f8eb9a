package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.scalar.ScalarKernels;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;

/**
 * Loads a merger's class a second time, for {@link TileParts}. The JIT then compiles each copy for
 * its one kind of parts, and moves a tile's rows out of the loops. One copy for both kinds takes
 * twice as long on tiles. journal/staged-executor.md has the measurements.
 */
final class TileMergers {
  private static final ClassValue<Constructor<?>> COPIES =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          return copyClass(type).getDeclaredConstructors()[0];
        }
      };

  private TileMergers() {}

  /**
   * {@code type} must have one constructor, and no signature that refers to itself, as a record
   * has.
   */
  static PartMerger createCopy(Class<? extends PartMerger> type, Object... arguments) {
    try {
      return (PartMerger) COPIES.get(type).newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot create a copy of type=" + type, e);
    }
  }

  private static Class<?> copyClass(Class<?> type) {
    try {
      byte[] bytes = ScalarKernels.readClass(type, type.getSimpleName());
      return MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("Cannot copy type=" + type, e);
    }
  }
}
