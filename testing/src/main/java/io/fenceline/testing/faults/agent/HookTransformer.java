package io.fenceline.testing.faults.agent;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.security.ProtectionDomain;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the methods in {@code methodIds} call {@link FaultAgent} at their entry and returns. */
record HookTransformer(Set<String> methodIds) implements ClassFileTransformer {
  @Override
  public byte @Nullable [] transform(
      ClassLoader loader,
      @Nullable String className,
      Class<?> redefinedClass,
      ProtectionDomain domain,
      byte[] bytes) {
    if (className == null
        || !(className.startsWith("io/fenceline/") || className.startsWith("org/rocksdb/"))) {
      return null;
    }
    String prefix = className.replace('/', '.') + ".";
    if (methodIds.stream().noneMatch(methodId -> methodId.startsWith(prefix))) {
      return null;
    }
    ClassFile classFile =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(loader)));
    return classFile.transformClass(
        classFile.parse(bytes),
        (builder, element) -> {
          if (element instanceof MethodModel method
              && methodIds.contains(prefix + method.methodName())) {
            builder.transformMethod(
                method,
                MethodTransform.transformingCode(new HookInserter(prefix + method.methodName())));
          } else {
            builder.with(element);
          }
        });
  }

  private record HookInserter(String methodId) implements CodeTransform {
    @Override
    public void atStart(CodeBuilder builder) {
      insertCall(builder, "enterMethod");
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      if (element instanceof ReturnInstruction) {
        insertCall(builder, "exitMethod");
      }
      builder.with(element);
    }

    private void insertCall(CodeBuilder builder, String hookName) {
      builder
          .ldc(methodId)
          .invokestatic(
              ClassDesc.of(FaultAgent.class.getName()),
              hookName,
              MethodTypeDesc.of(ConstantDescs.CD_void, ConstantDescs.CD_String));
    }
  }
}
