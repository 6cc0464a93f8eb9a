package io.fenceline.plugin;

import io.fenceline.flow.operator.LanguageVersion;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.ConstantDynamicEntry;
import java.lang.classfile.constantpool.InvokeDynamicEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Set;
import java.util.stream.Stream;

/** Refuses a class whose results could depend on anything but its arguments. */
final class BytecodeVerifier {
  private final Set<String> ownClassNames;
  private final String location;
  private final LanguageVersion version;

  private BytecodeVerifier(Set<String> ownClassNames, String location, LanguageVersion version) {
    this.version = version;
    this.ownClassNames = ownClassNames;
    this.location = location;
  }

  /** {@code ownClassNames} are the internal names of all classes in the jar. */
  static void verifyClass(ClassModel model, Set<String> ownClassNames, LanguageVersion version) {
    String className = model.thisClass().asInternalName();
    new BytecodeVerifier(ownClassNames, className, version).verifyDeclaration(model);
    for (MethodModel method : model.methods()) {
      new BytecodeVerifier(ownClassNames, className + "." + method.methodName(), version)
          .verifyMethod(method);
    }
  }

  private void verifyDeclaration(ClassModel model) {
    require(!location.matches("(?s)(java|io/fenceline)/.*"), "is in a reserved package");
    for (ClassEntry supertype :
        Stream.concat(model.superclass().stream(), model.interfaces().stream()).toList()) {
      String name = supertype.asInternalName();
      require(ownClassNames.contains(name) || Allowlist.allowsSupertype(name), "extends " + name);
    }
    for (FieldModel field : model.fields()) {
      boolean isConstant =
          field.flags().has(AccessFlag.FINAL) && isImmutable(field.fieldTypeSymbol());
      require(
          isConstant || !field.flags().has(AccessFlag.STATIC),
          "has mutable static state in the field %s. A static field must be a final number or string"
              .formatted(field.fieldName()));
    }
  }

  private void verifyMethod(MethodModel method) {
    require(!method.flags().has(AccessFlag.NATIVE), "is a native method");
    require(!method.methodName().equalsString("finalize"), "is a finalizer");
    boolean isInitializer = method.methodName().equalsString("<clinit>");
    method.code().ifPresent(code -> code.forEach(element -> verifyElement(element, isInitializer)));
  }

  private void verifyElement(CodeElement element, boolean isInitializer) {
    switch (element) {
      case InvokeInstruction invoke -> verifyMember(invoke.method());
      case InvokeDynamicInstruction invoke -> verifyCallSite(invoke.invokedynamic());
      case FieldInstruction access -> {
        require(isInitializer || access.opcode() != Opcode.PUTSTATIC, "assigns a static field");
        verifyMember(access.field());
      }
      case ConstantInstruction.LoadConstantInstruction load ->
          require(
              load.constantValue() instanceof Number || load.constantValue() instanceof String,
              "uses reflection");
      case ExceptionCatch handler ->
          require(
              handler
                  .catchType()
                  .filter(type -> Allowlist.allowsCatch(type.asInternalName()))
                  .isPresent(),
              "has a catch, finally or synchronized block that could observe an exhausted stack or heap. Catch only RuntimeException");
      default -> {}
    }
  }

  private void verifyCallSite(InvokeDynamicEntry callSite) {
    String factory = callSite.bootstrap().bootstrapMethod().reference().owner().asInternalName();
    switch (factory) {
      case "java/lang/invoke/LambdaMetafactory" -> {}
      case "java/lang/runtime/ObjectMethods" ->
          // Only a record's generated methods: verifyMember refuses calls of hashCode and toString.
          require(location.endsWith("." + callSite.name()), "uses " + factory);
      case "java/lang/invoke/StringConcatFactory" ->
          require(
              callSite.typeSymbol().parameterList().stream()
                  .allMatch(BytecodeVerifier::isImmutable),
              "converts an object to a string");
      default -> require(false, "uses " + factory);
    }
    for (var argument : callSite.bootstrap().arguments()) {
      require(!(argument instanceof ConstantDynamicEntry), "uses reflection");
      if (argument instanceof MethodHandleEntry handle) {
        verifyMember(handle.reference());
      }
    }
  }

  private void verifyMember(MemberRefEntry member) {
    String owner = member.owner().asInternalName();
    String name = member.name().stringValue();
    require(
        !Allowlist.isIdentityMethod(name)
            && (ownClassNames.contains(owner)
                || Allowlist.allowsMember(owner, name, member.type().stringValue())),
        "uses %s.%s, which is not on the allowlist of deterministic JDK members"
            .formatted(owner, name));
    if (version.isAtLeast(LanguageVersion.V2)) {
      Allowlist.findReplacement(owner, name, member.type().stringValue())
          .ifPresent(replacement ->
              require(
                  false,
                  "uses %s.%s, whose result the JDK does not specify. %s"
                      .formatted(owner, name, replacement)));
    }
  }

  private static boolean isImmutable(ClassDesc type) {
    return type.isPrimitive() || type.equals(ConstantDescs.CD_String);
  }

  private void require(boolean condition, String violation) {
    if (!condition) {
      throw PluginJar.createRejection((location + " " + violation).replace('/', '.'));
    }
  }
}
