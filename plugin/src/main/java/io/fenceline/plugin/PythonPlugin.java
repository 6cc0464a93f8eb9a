package io.fenceline.plugin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.TypingRule;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A Python file whose header declares one function, and whose first line pins an environment. Each
 * output is an operator. Immutable.
 */
public final class PythonPlugin implements PluginCode {
  private static final String PIN_PREFIX = "# environment: ";
  private static final Pattern HEADER_LINE =
      Pattern.compile("^# (operator|arguments|options|outputs):(.*)$", Pattern.MULTILINE);

  /** The table's own columns, and options to which the compiler gives a meaning. */
  private static final Set<String> RESERVED_NAMES = Set.of("key", "bar_end", "horizon", "refit");

  private static final int MAX_OUTPUT_COUNT = 64;

  /** What the header declares. {@code source} is the file as it was uploaded. */
  record Declaration(
      String source,
      String name,
      List<String> arguments,
      List<String> options,
      List<String> outputs) {}

  private final byte[] content;
  private final ContentHash id;
  private final ContentHash environmentId;
  private final Declaration declaration;

  /** {@code pinned} is a result of {@link #pinEnvironment}. */
  PythonPlugin(byte[] pinned) {
    content = pinned;
    id = ContentHash.of(pinned);
    String[] parts = new String(pinned, UTF_8).split("\n", 2);
    environmentId = ContentHash.parse(parts[0].substring(PIN_PREFIX.length()));
    declaration = parseHeader(parts[1]);
  }

  /** Tells whether an upload is meant as a Python file, and not as a jar. */
  public static boolean isSource(byte[] content) {
    return content.length > 0 && !new String(content, ISO_8859_1).contains("\0");
  }

  static boolean isPinned(byte[] content) {
    return new String(content, ISO_8859_1).startsWith(PIN_PREFIX);
  }

  /**
   * Compiles {@code source} in a sandbox without running it, and returns it after a line with this
   * node's environment. A refusal has the code {@link ErrorCode#OPERATOR_REJECTED}.
   */
  public static byte[] pinEnvironment(byte[] source) {
    Declaration declaration = parseHeader(new String(source, UTF_8));
    try {
      PythonSandbox sandbox = PythonSandbox.startSandbox(PythonSandbox.CPU_LIMIT);
      byte[] pinned =
          (PIN_PREFIX + sandbox.environmentId() + "\n" + declaration.source).getBytes(UTF_8);
      try (var process = new PluginProcess(new PythonPlugin(pinned), sandbox.process())) {
        String failure = process.executeBatch(PythonCall.createSyntaxCheck(declaration)).failure();
        if (failure != null) {
          throw PluginJar.createRejection("it " + failure);
        }
      }
      return pinned;
    } catch (IOException e) {
      throw PluginJar.createRejection(String.valueOf(e.getMessage()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new FencelineException(
          ErrorCode.CANCELLED, "Interrupted in operator " + declaration.name, e);
    }
  }

  private static Declaration parseHeader(String source) {
    Map<String, List<String>> lists = new HashMap<>();
    HEADER_LINE
        .matcher(source)
        .results()
        .forEach(line ->
            lists.putIfAbsent(
                line.group(1),
                line.group(2).isBlank()
                    ? List.of()
                    : List.of(line.group(2).strip().split("\\s*,\\s*", -1))));
    List<String> names = lists.getOrDefault("operator", List.of());
    List<String> arguments = lists.getOrDefault("arguments", List.of());
    List<String> options = lists.getOrDefault("options", List.of());
    List<String> outputs = lists.getOrDefault("outputs", List.of());
    if (names.size() != 1 || outputs.isEmpty() || outputs.size() > MAX_OUTPUT_COUNT) {
      throw PluginJar.createRejection(
          "it is not a jar, and a Python file needs the lines '# operator: NAME', '# arguments: A, B' and '# outputs: X, Y', with 1 to %s outputs"
              .formatted(MAX_OUTPUT_COUNT));
    }
    String name = names.getFirst();
    Set<String> usedOutputs = new HashSet<>();
    for (String output : outputs) {
      String operator = name + "_" + output;
      PluginOperator.checkSignature(name, operator, arguments, options);
      if (output.isEmpty()
          || !usedOutputs.add(output)
          || OperatorCatalog.isReservedName(operator)) {
        throw PluginJar.createRejection(
            "the operator name '%s' is already in use".formatted(operator));
      }
    }
    if (Stream.of(arguments, options, outputs)
        .flatMap(List::stream)
        .anyMatch(RESERVED_NAMES::contains)) {
      throw PluginJar.createRejection(
          "%s declares one of the reserved names %s"
              .formatted(name, new TreeSet<>(RESERVED_NAMES)));
    }
    return new Declaration(source, name, arguments, options, outputs);
  }

  @Override
  public ContentHash getId() {
    return id;
  }

  byte[] getContent() {
    return content;
  }

  Declaration getDeclaration() {
    return declaration;
  }

  @Override
  public List<OperatorDefinition> createDefinitions() {
    return IntStream.range(0, declaration.outputs.size()).mapToObj(this::createDefinition).toList();
  }

  private OperatorDefinition createDefinition(int outputIndex) {
    OperatorDefinition.Builder builder =
        OperatorDefinition.define(
                Family.PANEL,
                declaration.name + "_" + declaration.outputs.get(outputIndex),
                declaration.name)
            .fallible()
            .namespace(id.toString())
            .values(declaration.arguments.toArray(String[]::new))
            .parameters(Parameter.N)
            .reach(values -> values.getInt("n") - 1)
            .typing(TypingRule.KEY_BOUND);
    return PluginOperator.addOptions(builder, declaration.options)
        .kernel(values -> new PythonKernel(this, outputIndex, values))
        .build();
  }

  @Override
  public Process startProcess() throws IOException {
    PythonSandbox sandbox;
    try {
      sandbox = PythonSandbox.startSandbox(PythonSandbox.CPU_LIMIT);
    } catch (PythonSandbox.SetupException e) {
      throw new FencelineException(
          ErrorCode.OPERATOR_FAILED,
          "Operator %s cannot run: %s".formatted(declaration.name, e.getMessage()),
          e);
    }
    if (!sandbox.environmentId().equals(environmentId)) {
      sandbox.process().destroyForcibly();
      throw new FencelineException(
          ErrorCode.OPERATOR_FAILED,
          "Operator %s was added with the Python environment %s, but this node has %s. Give all nodes the same packages and glibc release, and add the plug-in again if they have changed"
              .formatted(declaration.name, environmentId, sandbox.environmentId()));
    }
    return sandbox.process();
  }
}
