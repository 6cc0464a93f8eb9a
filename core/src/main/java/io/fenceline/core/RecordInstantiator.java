package io.fenceline.core;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.module.SimpleModule;

/**
 * Lets Jackson call a record's constructor by reflection. Its own method handle generates classes
 * for each parameter, which takes a new JVM about a millisecond each.
 */
final class RecordInstantiator extends StdValueInstantiator {
  private final Constructor<?> constructor;

  private RecordInstantiator(StdValueInstantiator standard, Constructor<?> constructor) {
    super(standard);
    this.constructor = constructor;
    constructor.setAccessible(true);
  }

  static JacksonModule createModule() {
    return new SimpleModule(RecordInstantiator.class.getName()) {
      @Override
      public void setupModule(SetupContext context) {
        context.addValueInstantiators(new Replacer());
      }
    };
  }

  @Override
  public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
    try {
      return constructor.newInstance(arguments);
    } catch (ReflectiveOperationException e) {
      Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
      return context.handleInstantiationProblem(
          getValueClass(), arguments, rewrapCtorProblem(context, cause));
    }
  }

  private static final class Replacer extends ValueInstantiators.Base {
    @Override
    public ValueInstantiator modifyValueInstantiator(
        DeserializationConfig config, BeanDescription.Supplier bean, ValueInstantiator original) {
      return bean.isRecordType()
              && original instanceof StdValueInstantiator standard
              && standard.getWithArgsCreator() instanceof AnnotatedConstructor creator
          ? new RecordInstantiator(standard, creator.getAnnotated())
          : original;
    }
  }
}
