package io.fenceline.transport.codec;

import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Double;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;

/**
 * Generates the {@link RecordCodec} of one record type. The class reads fields and calls the
 * constructor directly, and has a call site for each component, which the JIT compiler can inline.
 * journal/transport.md compares it with reflection.
 */
final class RecordCodecGenerator {
  private static final ClassDesc BASE = describeClass(RecordCodec.class);
  private static final ClassDesc CODEC = describeClass(CompactCodec.class);
  private static final ClassDesc WRITER = describeClass(CompactWriter.class);
  private static final ClassDesc READER = describeClass(CompactReader.class);
  private static final MethodTypeDesc CONSTRUCTOR = MethodTypeDesc.of(CD_void, CD_Class);
  private static final MethodTypeDesc WRITE_VALUE = MethodTypeDesc.of(CD_void, WRITER, CD_Object);
  private static final MethodTypeDesc READ_VALUE = MethodTypeDesc.of(CD_Object, READER);

  // The local variables of both generated methods. The stream is the writer or the reader.
  private static final int THIS_SLOT = 0;
  private static final int STREAM_SLOT = 1;
  private static final int RECORD_SLOT = 2;
  private static final int CODECS_SLOT = 3;
  private static final int MASK_SLOT = 4;

  private final ClassDesc recordType;
  private final RecordComponent[] components;

  private RecordCodecGenerator(Class<?> type) {
    recordType = describeClass(type);
    components = type.getRecordComponents();
    if (components.length >= Long.SIZE) {
      throw new IllegalArgumentException(
          "%s has %d components; the limit is 63".formatted(type, components.length));
    }
  }

  static CompactCodec generateCodec(Class<?> type) {
    byte[] classFile = new RecordCodecGenerator(type).buildClass(type.getName() + "$$Codec");
    try {
      return (CompactCodec)
          MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .defineHiddenClass(
                  classFile,
                  true,
                  MethodHandles.Lookup.ClassOption.NESTMATE,
                  MethodHandles.Lookup.ClassOption.STRONG)
              .lookupClass()
              .getConstructor(Class.class)
              .newInstance(type);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot generate the codec of " + type, e);
    }
  }

  private byte[] buildClass(String className) {
    return ClassFile.of()
        .build(
            ClassDesc.of(className),
            builder ->
                builder
                    .withFlags(ACC_PUBLIC | ACC_FINAL)
                    .withSuperclass(BASE)
                    .withMethodBody(
                        INIT_NAME, CONSTRUCTOR, ACC_PUBLIC, RecordCodecGenerator::emitConstructor)
                    .withMethodBody("writeValue", WRITE_VALUE, ACC_PUBLIC, this::emitWriteValue)
                    .withMethodBody("readValue", READ_VALUE, ACC_PUBLIC, this::emitReadValue));
  }

  private static void emitConstructor(CodeBuilder code) {
    code.aload(THIS_SLOT).aload(code.parameterSlot(0));
    code.invokespecial(BASE, INIT_NAME, CONSTRUCTOR).return_();
  }

  /** Emits the mask, and {@code if ((mask & 1) != 0) codecs[0].writeValue(writer, record.a)}. */
  private void emitWriteValue(CodeBuilder code) {
    code.aload(RECORD_SLOT).checkcast(recordType).astore(RECORD_SLOT);
    emitCodecsVariable(code);
    emitMaskWrite(code);
    for (int index = 0; index < components.length; index++) {
      Label nextComponent = code.newLabel();
      emitMaskTest(code, index).ifeq(nextComponent);
      emitCodecAndStream(code, index);
      emitBoxedField(code, components[index]).invokeinterface(CODEC, "writeValue", WRITE_VALUE);
      code.labelBinding(nextComponent);
    }
    code.return_();
  }

  private void emitMaskWrite(CodeBuilder code) {
    code.lconst_0();
    for (int index = 0; index < components.length; index++) {
      Class<?> type = components[index].getType();
      code.aload(RECORD_SLOT)
          .getfield(recordType, components[index].getName(), describeClass(type));
      if (type == double.class) {
        code.invokestatic(CD_Double, "doubleToRawLongBits", MethodTypeDesc.of(CD_long, CD_double));
      } else if (type.isPrimitive()) {
        code.conversion(TypeKind.from(type), TypeKind.LONG);
      }
      ClassDesc valueType = type.isPrimitive() ? CD_long : CD_Object;
      code.loadConstant(1L << index)
          .invokestatic(BASE, "addToMask", MethodTypeDesc.of(CD_long, CD_long, valueType, CD_long));
    }
    code.lstore(MASK_SLOT).aload(STREAM_SLOT).lload(MASK_SLOT);
    code.invokestatic(BASE, "writeMask", MethodTypeDesc.of(CD_void, WRITER, CD_long));
  }

  /** Leaves 0 on the stack if the component is absent. */
  private static CodeBuilder emitMaskTest(CodeBuilder code, int index) {
    return code.lload(MASK_SLOT).loadConstant(1L << index).land().lconst_0().lcmp();
  }

  /** Emits {@code return new Record((mask & 1) != 0 ? codecs[0].readValue(reader) : null, ...)}. */
  private void emitReadValue(CodeBuilder code) {
    emitCodecsVariable(code);
    code.aload(THIS_SLOT).aload(STREAM_SLOT);
    code.invokevirtual(BASE, "readMask", MethodTypeDesc.of(CD_long, READER)).lstore(MASK_SLOT);
    Label tryStart = code.newBoundLabel();
    code.new_(recordType).dup();
    var parameterTypes = new ClassDesc[components.length];
    for (int index = 0; index < components.length; index++) {
      emitComponentRead(code, index);
      parameterTypes[index] = describeClass(components[index].getType());
    }
    code.invokespecial(recordType, INIT_NAME, MethodTypeDesc.of(CD_void, parameterTypes)).areturn();
    emitFailureHandler(code, tryStart);
  }

  private void emitComponentRead(CodeBuilder code, int index) {
    Class<?> type = components[index].getType();
    emitMaskTest(code, index);
    code.ifThenElse(
        Opcode.IFNE,
        present -> {
          emitCodecAndStream(present, index).invokeinterface(CODEC, "readValue", READ_VALUE);
          emitUnboxingCast(present, type);
        },
        absent -> emitDefaultValue(absent, type));
  }

  private static void emitFailureHandler(CodeBuilder code, Label tryStart) {
    ClassDesc caughtType = describeClass(RuntimeException.class);
    Label handler = code.newBoundLabel();
    code.exceptionCatch(tryStart, handler, handler, caughtType)
        .aload(THIS_SLOT)
        .swap()
        .invokevirtual(
            BASE,
            "describeFailure",
            MethodTypeDesc.of(describeClass(IllegalArgumentException.class), caughtType))
        .athrow();
  }

  private static void emitCodecsVariable(CodeBuilder code) {
    code.aload(THIS_SLOT)
        .invokevirtual(BASE, "getComponentCodecs", MethodTypeDesc.of(CODEC.arrayType()))
        .astore(CODECS_SLOT);
  }

  private static CodeBuilder emitCodecAndStream(CodeBuilder code, int index) {
    return code.aload(CODECS_SLOT).loadConstant(index).aaload().aload(STREAM_SLOT);
  }

  private CodeBuilder emitBoxedField(CodeBuilder code, RecordComponent component) {
    ClassDesc type = describeClass(component.getType());
    code.aload(RECORD_SLOT).getfield(recordType, component.getName(), type);
    if (type.isPrimitive()) {
      ClassDesc boxedType = describeBoxedClass(component.getType());
      code.invokestatic(boxedType, "valueOf", MethodTypeDesc.of(boxedType, type));
    }
    return code;
  }

  private static void emitUnboxingCast(CodeBuilder code, Class<?> type) {
    code.checkcast(describeBoxedClass(type));
    if (type.isPrimitive()) {
      code.invokevirtual(
          describeBoxedClass(type),
          type.getName() + "Value",
          MethodTypeDesc.of(describeClass(type)));
    }
  }

  private static void emitDefaultValue(CodeBuilder code, Class<?> type) {
    if (type.isPrimitive()) {
      code.iconst_0().conversion(TypeKind.INT, TypeKind.from(type));
    } else {
      code.aconst_null();
    }
  }

  private static ClassDesc describeBoxedClass(Class<?> type) {
    return describeClass(MethodType.methodType(type).wrap().returnType());
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
