package io.fenceline.plugin;

import java.io.ByteArrayInputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Redirects calls of {@code Math}, whose results depend on the JVM and CPU, to {@code StrictMath},
 * and calls of methods with unspecified results to {@link PinnedMethods}.
 */
final class CallRewriter {
  private static final ClassDesc MATH = ClassDesc.of("java.lang.Math");
  private static final ClassDesc STRICT_MATH = ClassDesc.of("java.lang.StrictMath");

  private static final ClassDesc PINNED = ClassDesc.of(PinnedMethods.class.getName());
  private static final Set<String> PINNED_SIGNATURES =
      Arrays.stream(PinnedMethods.class.getDeclaredMethods())
          .filter(method -> Modifier.isPublic(method.getModifiers()))
          .map(method ->
              method.getName()
                  + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                      .descriptorString())
          .collect(Collectors.toUnmodifiableSet());

  private CallRewriter() {}

  /** Finds the static method that replaces a call. A receiver becomes its first parameter. */
  private static Optional<DirectMethodHandleDesc> findReplacement(
      ClassDesc owner, String name, MethodTypeDesc type, boolean isStatic) {
    MethodTypeDesc staticType = isStatic ? type : type.insertParameterTypes(0, owner);
    boolean isPinned =
        owner.descriptorString().startsWith("Ljava/")
            && PINNED_SIGNATURES.contains(name + staticType.descriptorString());
    return isPinned || owner.equals(MATH)
        ? Optional.of(
            MethodHandleDesc.ofMethod(
                DirectMethodHandleDesc.Kind.STATIC,
                isPinned ? PINNED : STRICT_MATH,
                name,
                staticType))
        : Optional.empty();
  }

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
        ClassTransform.transformingMethodBodies(CallRewriter::rewriteElement);
    SortedMap<String, byte[]> rewritten = new TreeMap<>(classes);
    rewritten.replaceAll((_, bytes) -> classFile.transformClass(classFile.parse(bytes), transform));
    return rewritten;
  }

  private static void rewriteElement(CodeBuilder code, CodeElement element) {
    switch (element) {
      case InvokeInstruction invoke ->
          findReplacement(
                  invoke.owner().asSymbol(),
                  invoke.name().stringValue(),
                  invoke.typeSymbol(),
                  invoke.opcode() == Opcode.INVOKESTATIC)
              .ifPresentOrElse(
                  method ->
                      code.invokestatic(
                          method.owner(), method.methodName(), method.invocationType()),
                  () -> code.with(element));
      case InvokeDynamicInstruction invoke ->
          code.invokedynamic(
              invoke
                  .invokedynamic()
                  .asSymbol()
                  .withArgs(
                      invoke.bootstrapArgs().stream()
                          .map(CallRewriter::rewriteMethodReference)
                          .toArray(ConstantDesc[]::new)));
      default -> code.with(element);
    }
  }

  private static ConstantDesc rewriteMethodReference(ConstantDesc constant) {
    // The invocation type of a handle already starts with the receiver.
    return constant instanceof DirectMethodHandleDesc handle
        ? findReplacement(handle.owner(), handle.methodName(), handle.invocationType(), true)
            .orElse(handle)
        : constant;
  }
}
