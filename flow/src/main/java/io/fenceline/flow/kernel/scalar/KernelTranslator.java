package io.fenceline.flow.kernel.scalar;

import static java.util.stream.Collectors.toSet;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Rewrites one method of a kernel for vectors of one lane: a vector becomes a primitive value, and
 * each call of the Vector API one of {@link SingleLane}. Lanes are independent, so no result
 * changes. Not thread-safe.
 */
final class KernelTranslator implements CodeTransform {
  private static final String API_PACKAGE = "jdk/incubator/vector/";
  private static final ClassDesc OPERATORS = describeApiClass("VectorOperators");
  private static final ClassDesc ANY_VECTOR = describeApiClass("Vector");
  private static final ClassDesc SPECIES = describeApiClass("VectorSpecies");
  private static final ClassDesc SINGLE_LANE = ClassDesc.of(SingleLane.class.getName());

  private static final Map<ClassDesc, ClassDesc> LANE_TYPES =
      Map.of(
          describeApiClass("DoubleVector"), ConstantDescs.CD_double,
          describeApiClass("LongVector"), ConstantDescs.CD_long,
          describeApiClass("VectorMask"), ConstantDescs.CD_boolean);

  /** The names and descriptors of the methods of {@link SingleLane}. */
  private static final Set<String> SIGNATURES =
      Stream.of(SingleLane.class.getDeclaredMethods())
          .map(method ->
              method.getName()
                  + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                      .descriptorString())
          .collect(toSet());

  /** Only the branches for wide vectors call these, so a method that has one stays as it is. */
  private static final Set<String> WIDE_METHOD_NAMES = Set.of("compress", "expand", "convertShape");

  private final int parameterSlotCount;
  private final TypeKind returnKind;

  /** The operators that the original would have on its stack. */
  private final Deque<String> operatorNames = new ArrayDeque<>();

  /** What each variable that the original loads as a reference was last assigned. */
  private final Map<Integer, TypeKind> kindsBySlot = new HashMap<>();

  /** What has replaced the reference that the previous instruction pushed. */
  private TypeKind pushedKind = TypeKind.REFERENCE;

  private KernelTranslator(MethodModel method) {
    MethodTypeDesc type = method.methodTypeSymbol();
    parameterSlotCount =
        (method.flags().has(AccessFlag.STATIC) ? 0 : 1)
            + type.parameterList().stream().mapToInt(each -> TypeKind.from(each).slotSize()).sum();
    returnKind = TypeKind.from(translateType(type.returnType()));
  }

  /** Throws if a kernel calls a method that {@link SingleLane} lacks. */
  static byte[] translateClass(byte[] bytes, ClassLoader loader) {
    // Loading a class to find its supertypes could load a kernel before it is replaced.
    ClassFile format =
        ClassFile.of(
            ClassFile.DebugElementsOption.DROP_DEBUG,
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(loader)));
    return format.transformClass(
        format.parse(bytes),
        (builder, element) -> {
          if (element instanceof MethodModel method
              && method.code().filter(KernelTranslator::needsTranslation).isPresent()) {
            builder.withMethod(
                method.methodName().stringValue(),
                translateResult(method.methodTypeSymbol()),
                method.flags().flagsMask(),
                copy -> copy.transformCode(method.code().get(), new KernelTranslator(method)));
          } else {
            builder.with(element);
          }
        });
  }

  private static boolean needsTranslation(CodeModel code) {
    List<InvokeInstruction> calls =
        code.elementStream()
            .filter(InvokeInstruction.class::isInstance)
            .map(InvokeInstruction.class::cast)
            .filter(call ->
                call.owner().asInternalName().startsWith(API_PACKAGE)
                    || LANE_TYPES.containsKey(call.typeSymbol().returnType()))
            .toList();
    return !calls.isEmpty()
        && calls.stream().noneMatch(call -> WIDE_METHOD_NAMES.contains(call.name().stringValue()));
  }

  private static ClassDesc describeApiClass(String name) {
    return ClassDesc.ofInternalName(API_PACKAGE + name);
  }

  private static ClassDesc translateType(ClassDesc type) {
    return LANE_TYPES.getOrDefault(type, type);
  }

  private static MethodTypeDesc translateResult(MethodTypeDesc type) {
    return type.changeReturnType(translateType(type.returnType()));
  }

  @Override
  public void accept(CodeBuilder builder, CodeElement element) {
    TypeKind operandKind = pushedKind;
    if (element instanceof Instruction) {
      pushedKind = TypeKind.REFERENCE;
    }
    switch (element) {
      case LoadInstruction load -> {
        boolean isReference = load.typeKind() == TypeKind.REFERENCE;
        if (isReference) {
          pushedKind = kindsBySlot.getOrDefault(load.slot(), TypeKind.REFERENCE);
        }
        builder.loadLocal(isReference ? pushedKind : load.typeKind(), translateSlot(load.slot()));
      }
      case StoreInstruction store -> {
        TypeKind kind = store.typeKind() == TypeKind.REFERENCE ? operandKind : store.typeKind();
        kindsBySlot.put(store.slot(), kind);
        builder.storeLocal(kind, translateSlot(store.slot()));
      }
      case IncrementInstruction increment ->
          builder.iinc(translateSlot(increment.slot()), increment.constant());
      case ReturnInstruction _ -> builder.return_(returnKind);
      case FieldInstruction field when field.owner().asSymbol().equals(OPERATORS) ->
          operatorNames.push(field.name().stringValue().toLowerCase(Locale.ROOT));
      case InvokeInstruction call -> translateCall(builder, call);
      default -> builder.with(element);
    }
  }

  /** A primitive value can take two slots where a reference took one. */
  private int translateSlot(int slot) {
    return slot + Math.max(0, slot - parameterSlotCount);
  }

  private void translateCall(CodeBuilder builder, InvokeInstruction call) {
    ClassDesc owner = call.owner().asSymbol();
    MethodTypeDesc type = translateResult(call.typeSymbol());
    String name = call.name().stringValue();
    if (LANE_TYPES.containsKey(call.typeSymbol().returnType())) {
      pushedKind = TypeKind.from(type.returnType());
    }
    if (!LANE_TYPES.containsKey(owner) && (!owner.equals(SPECIES) || name.equals("withLanes"))) {
      builder.invoke(call.opcode(), owner, name, type, call.isInterface());
      return;
    }
    List<ClassDesc> parameters = new ArrayList<>();
    if (call.opcode() != Opcode.INVOKESTATIC) {
      parameters.add(translateType(owner));
    }
    for (ClassDesc parameter : type.parameterList()) {
      if (parameter.displayName().startsWith(OPERATORS.displayName())) {
        String operatorName = operatorNames.pop();
        name = name.equals("reduceLanes") ? name : operatorName;
      } else {
        parameters.add(translateType(parameter.equals(ANY_VECTOR) ? owner : parameter));
      }
    }
    if (translateType(owner).equals(ConstantDescs.CD_double)
        && parameters.getLast().equals(ConstantDescs.CD_long)) {
      builder.l2d();
      parameters.set(parameters.size() - 1, ConstantDescs.CD_double);
    }
    MethodTypeDesc laneType = MethodTypeDesc.of(type.returnType(), parameters);
    if (!SIGNATURES.contains(name + laneType.descriptorString())) {
      throw new IllegalArgumentException(
          "SingleLane lacks method=%s%s".formatted(name, laneType.displayDescriptor()));
    }
    builder.invokestatic(SINGLE_LANE, name, laneType);
  }
}
