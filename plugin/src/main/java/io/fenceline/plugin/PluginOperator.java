package io.fenceline.plugin;

import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.spi.CrossSectionOperator;
import io.fenceline.spi.Operator;
import io.fenceline.spi.TimeSeriesOperator;
import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The declaration of one operator, read from its class file without loading the class. */
record PluginOperator(
    String className,
    boolean isTimeSeries,
    String name,
    List<String> arguments,
    List<String> options) {
  private static final int MAX_PARAMETER_COUNT = 64;
  private static final Set<String> RESERVED_NAMES =
      Set.of("n", "min_count", "scope", "by", "and", "or", "not", "null");

  PluginOperator {
    checkSignature(className, name, arguments, options);
  }

  /** {@code className} names the declaration in a refusal. */
  static void checkSignature(
      String className, String name, List<String> arguments, List<String> options) {
    List<String> names =
        Stream.of(List.of(name), arguments, options).flatMap(List::stream).toList();
    Set<String> usedNames = new HashSet<>(RESERVED_NAMES);
    for (String each : names) {
      if (!each.matches("[A-Za-z_]\\w{0,63}") || !usedNames.add(each)) {
        throw PluginJar.createRejection(
            "%s declares the invalid, reserved or repeated name '%s'".formatted(className, each));
      }
    }
    if (arguments.isEmpty() || arguments.size() + options.size() > MAX_PARAMETER_COUNT) {
      throw PluginJar.createRejection(
          "%s needs at least 1 argument, and at most %s arguments and options"
              .formatted(className, MAX_PARAMETER_COUNT));
    }
  }

  static Optional<PluginOperator> findDeclaration(ClassModel model) {
    return model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
        .flatMap(attribute -> attribute.annotations().stream())
        .filter(
            annotation -> annotation.className().equalsString(Operator.class.descriptorString()))
        .findFirst()
        .map(annotation -> readDeclaration(model, annotation));
  }

  private static PluginOperator readDeclaration(ClassModel model, Annotation annotation) {
    String className = model.thisClass().asInternalName().replace('/', '.');
    boolean isTimeSeries = hasInterface(model, TimeSeriesOperator.class);
    if (isTimeSeries == hasInterface(model, CrossSectionOperator.class) || !isInstantiable(model)) {
      throw PluginJar.createRejection(
          className
              + " must be public, have a public constructor without parameters, and implement either TimeSeriesOperator or CrossSectionOperator");
    }
    Map<String, List<String>> elements = new HashMap<>();
    annotation
        .elements()
        .forEach(
            element -> elements.put(element.name().stringValue(), readStrings(element.value())));
    return new PluginOperator(
        className,
        isTimeSeries,
        elements.getOrDefault("name", List.of("")).getFirst(),
        elements.getOrDefault("arguments", List.of("x")),
        elements.getOrDefault("options", List.of()));
  }

  private static boolean hasInterface(ClassModel model, Class<?> type) {
    return model.interfaces().stream()
        .anyMatch(entry -> entry.asSymbol().descriptorString().equals(type.descriptorString()));
  }

  private static boolean isInstantiable(ClassModel model) {
    return model.flags().has(AccessFlag.PUBLIC)
        && !model.flags().has(AccessFlag.ABSTRACT)
        && model.methods().stream()
            .anyMatch(method ->
                method.methodName().equalsString("<init>")
                    && method.methodType().equalsString("()V")
                    && method.flags().has(AccessFlag.PUBLIC));
  }

  private static List<String> readStrings(AnnotationValue value) {
    List<AnnotationValue> values =
        value instanceof AnnotationValue.OfArray array ? array.values() : List.of(value);
    return values.stream().map(each -> ((AnnotationValue.OfString) each).stringValue()).toList();
  }

  /** A time-series operator is key-bound like its arguments, because min_count is at least 1. */
  OperatorDefinition createDefinition(PluginJar jar) {
    OperatorDefinition.Builder builder =
        OperatorDefinition.define(
                isTimeSeries ? Family.TIME_SERIES : Family.CROSS_SECTION, name, className)
            .fallible()
            .namespace(jar.getId().toString())
            .values(arguments.toArray(String[]::new));
    if (isTimeSeries) {
      builder
          .parameters(Parameter.N, Parameter.MIN_COUNT, Parameter.SCOPE)
          .reach(values -> values.getInt("n") - 1);
    } else {
      builder.parameters(Parameter.BY).typing(TypingRule.KEY_BOUND);
    }
    return addOptions(builder, options)
        .kernel(values -> PluginKernels.createKernel(jar, this, values))
        .build();
  }

  static OperatorDefinition.Builder addOptions(
      OperatorDefinition.Builder builder, List<String> options) {
    options.forEach(option ->
        builder.parameters(Parameter.number(option, -Double.MAX_VALUE, Double.MAX_VALUE)));
    return builder;
  }
}
