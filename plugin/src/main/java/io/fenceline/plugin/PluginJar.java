package io.fenceline.plugin;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import java.io.ByteArrayInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** A jar of users' operators whose bytecode has been verified. None of it runs here. Immutable. */
public final class PluginJar implements PluginCode {
  /** A jar is part of each flow definition that uses it, and so of the gate's log. */
  public static final int MAX_JAR_BYTES = 256 * 1024;

  private static final int MAX_EXPANDED_BYTES = 4 * 1024 * 1024;

  private final ContentHash id;
  private final Map<String, byte[]> classes;
  private final List<PluginOperator> operators = new ArrayList<>();

  private PluginJar(byte[] content, LanguageVersion version) throws IOException {
    id = ContentHash.of(content);
    Map<String, byte[]> originals = readClasses(content);
    for (byte[] bytes : originals.values()) {
      ClassModel model = ClassFile.of().parse(bytes);
      BytecodeVerifier.verifyClass(model, originals.keySet(), version);
      PluginOperator.findDeclaration(model).ifPresent(this::addOperator);
    }
    if (operators.isEmpty()) {
      throw createRejection("it has no class with the annotation io.fenceline.spi.Operator");
    }
    classes = CallRewriter.rewriteClasses(originals);
  }

  /** Verifies a jar. A refusal has the code {@link ErrorCode#OPERATOR_REJECTED}. */
  public static PluginJar verifyJar(byte[] content) {
    return verifyJar(content, LanguageVersion.CURRENT);
  }

  /** Verifies a jar against the allowlist of {@code version}. */
  public static PluginJar verifyJar(byte[] content, LanguageVersion version) {
    if (content.length > MAX_JAR_BYTES) {
      throw createRejection(
          "it has %s bytes, and the limit is %s".formatted(content.length, MAX_JAR_BYTES));
    }
    try {
      return new PluginJar(content, version);
    } catch (FencelineException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new FencelineException(
          ErrorCode.OPERATOR_REJECTED, "The plug-in is not a valid jar: " + e.getMessage(), e);
    }
  }

  static FencelineException createRejection(String reason) {
    return new FencelineException(ErrorCode.OPERATOR_REJECTED, "The plug-in is refused: " + reason);
  }

  private static Map<String, byte[]> readClasses(byte[] content) throws IOException {
    Map<String, byte[]> classes = new TreeMap<>();
    int remainingBytes = MAX_EXPANDED_BYTES;
    try (var zip = new ZipInputStream(new ByteArrayInputStream(content))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        byte[] bytes = zip.readNBytes(remainingBytes + 1);
        remainingBytes -= bytes.length;
        if (remainingBytes < 0) {
          throw createRejection("it expands to more than %s bytes".formatted(MAX_EXPANDED_BYTES));
        }
        if (entry.getName().endsWith(".class") && !entry.getName().endsWith("-info.class")) {
          classes.put(readClassName(bytes), bytes);
        }
      }
    }
    return classes;
  }

  private static String readClassName(byte[] bytes) {
    ClassModel model = ClassFile.of().parse(bytes);
    if (model.majorVersion() > ClassFile.JAVA_25_VERSION || model.minorVersion() != 0) {
      throw createRejection(
          "it needs a Java release after 25, or preview features. Compile it with --release 25");
    }
    return model.thisClass().asInternalName();
  }

  private void addOperator(PluginOperator operator) {
    if (OperatorCatalog.isReservedName(operator.name())
        || operators.stream().map(PluginOperator::name).anyMatch(operator.name()::equals)) {
      throw createRejection("the operator name '%s' is already in use".formatted(operator.name()));
    }
    operators.add(operator);
  }

  @Override
  public ContentHash getId() {
    return id;
  }

  @Override
  public List<OperatorDefinition> createDefinitions() {
    return operators.stream().map(operator -> operator.createDefinition(this)).toList();
  }

  @Override
  public Process startProcess() throws IOException {
    return JavaSandbox.SHARED.startHost();
  }

  @Override
  public void writeCode(DataOutputStream output) throws IOException {
    output.writeInt(classes.size());
    for (var entry : classes.entrySet()) {
      output.writeUTF(entry.getKey());
      CallBatch.writeBytes(output, entry.getValue());
    }
  }

  /** Returns the rewritten class files, sorted by internal name. */
  Map<String, byte[]> getClasses() {
    return classes;
  }
}
