package io.fenceline.flow.plugin;

import java.io.ByteArrayInputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Redirects calls of {@code Math}, whose results depend on the JVM and CPU, to {@code StrictMath}.
 */
final class StrictMathRewriter {
  private static final ClassDesc MATH = ClassDesc.of("java.lang.Math");
  private static final ClassDesc STRICT_MATH = ClassDesc.of("java.lang.StrictMath");

  private StrictMathRewriter() {}

  /** Rewrites {@code classes}, the class files of one jar by internal name. */
  static SortedMap<String, byte[]> rewriteClasses(Map<String, byte[]> classes) {
    Map<ClassDesc, byte[]> classesByType = new HashMap<>();
    classes.forEach((name, bytes) -> classesByType.put(ClassDesc.ofInternalName(name), bytes));
    ClassHierarchyResolver resolver =
        ClassHierarchyResolver.ofResourceParsing((ClassDesc type) ->
                classesByType.containsKey(type)
                    ? new ByteArrayInputStream(classesByType.get(type))
                    : null)
            .orElse(ClassHierarchyResolver.defaultResolver());
    ClassFile classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(resolver));
    ClassTransform transform =
        ClassTransform.transformingMethodBodies(StrictMathRewriter::rewriteElement);
    SortedMap<String, byte[]> rewritten = new TreeMap<>(classes);
    rewritten.replaceAll((_, bytes) -> classFile.transformClass(classFile.parse(bytes), transform));
    return rewritten;
  }

  private static void rewriteElement(CodeBuilder code, CodeElement element) {
    switch (element) {
      case InvokeInstruction invoke when invoke.owner().asSymbol().equals(MATH) ->
          code.invokestatic(STRICT_MATH, invoke.name().stringValue(), invoke.typeSymbol());
      case InvokeDynamicInstruction invoke ->
          code.invokedynamic(
              invoke
                  .invokedynamic()
                  .asSymbol()
                  .withArgs(
                      invoke.bootstrapArgs().stream()
                          .map(StrictMathRewriter::rewriteMethodReference)
                          .toArray(ConstantDesc[]::new)));
      default -> code.with(element);
    }
  }

  private static ConstantDesc rewriteMethodReference(ConstantDesc constant) {
    return constant instanceof DirectMethodHandleDesc handle && handle.owner().equals(MATH)
        ? MethodHandleDesc.of(
            handle.kind(), STRICT_MATH, handle.methodName(), handle.lookupDescriptor())
        : constant;
  }
}
