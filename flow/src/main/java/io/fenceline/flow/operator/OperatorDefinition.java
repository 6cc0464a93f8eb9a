package io.fenceline.flow.operator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Everything about one operator: signature, typing, reach, reference text and kernel. The checker,
 * the engine and docs/operators.md all read this one definition.
 *
 * <p>Immutable, and compared by identity.
 */
public final class OperatorDefinition {
  private final String name;
  private final String canonicalName;
  private final LanguageVersion since;
  private final Family family;
  private final List<Parameter> parameters;
  private final TypingRule typingRule;
  private final boolean keepsArgumentType;
  private final boolean isFallible;
  private final ToIntFunction<Options> reach;
  private final String description;
  private final @Nullable Function<Options, ? extends Kernel> kernelFactory;

  private OperatorDefinition(Builder builder) {
    name = builder.name;
    since = builder.since;
    canonicalName =
        builder.namespace
            + builder.name
            + (since == LanguageVersion.V1 ? "" : "@" + since.getNumber());
    family = builder.family;
    parameters =
        builder.parameters.stream()
            .sorted(Comparator.comparing(Parameter::required).reversed())
            .toList();
    typingRule = builder.typingRule;
    keepsArgumentType = builder.keepsArgumentType;
    isFallible = builder.isFallible;
    reach = builder.reach;
    description = builder.description;
    kernelFactory = builder.kernelFactory;
  }

  /** Starts a definition. {@code description} is Markdown for the operator reference. */
  public static Builder define(Family family, String name, String description) {
    return new Builder(family, name, description);
  }

  public static List<OperatorDefinition> buildAll(Builder... builders) {
    return Arrays.stream(builders).map(Builder::build).toList();
  }

  public String getName() {
    return name;
  }

  LanguageVersion getSince() {
    return since;
  }

  /** Returns the name that flow ids hash, with the operator's version or the hash of its jar. */
  public String getCanonicalName() {
    return canonicalName;
  }

  public Family getFamily() {
    return family;
  }

  /** Returns the required parameters in positional order, then the optional ones. */
  public List<Parameter> getParameters() {
    return parameters;
  }

  public TypingRule getTypingRule() {
    return typingRule;
  }

  public ValueType getResultType(ValueType argumentType) {
    return keepsArgumentType ? argumentType : ValueType.NUMBER;
  }

  /** Tells whether its kernel returns the failure values of {@code FailureKernels}. */
  public boolean isFallible() {
    return isFallible;
  }

  /** Returns the greatest age at which a call reads its arguments, in the unit of its scope. */
  public int getReach(Options options) {
    return reach.applyAsInt(options);
  }

  public String getDescription() {
    return description;
  }

  public <K extends Kernel> K createKernel(Options options, Class<K> kernelType) {
    if (kernelFactory == null) {
      throw new IllegalStateException("Operator %s has no kernel".formatted(name));
    }
    return kernelType.cast(kernelFactory.apply(options));
  }

  @Override
  public String toString() {
    return name;
  }

  /** Collects the parts of a definition. Required parameters are added in positional order. */
  public static final class Builder {
    private final Family family;
    private final String name;
    private final String description;
    private final List<Parameter> parameters = new ArrayList<>();
    private String namespace = "";
    private LanguageVersion since = LanguageVersion.V1;
    private TypingRule typingRule = TypingRule.ANY_ARGUMENT;
    private boolean keepsArgumentType;
    private boolean isFallible;
    private ToIntFunction<Options> reach = _ -> 0;
    private @Nullable Function<Options, ? extends Kernel> kernelFactory;

    private Builder(Family family, String name, String description) {
      this.family = family;
      this.name = name;
      this.description = description;
    }

    /** Adds parameters that take numeric expressions. */
    public Builder values(String... names) {
      Arrays.stream(names)
          .forEach(each -> parameters.add(Parameter.of(each, Parameter.Kind.VALUE)));
      return this;
    }

    /** Adds parameters that take numeric or string expressions. */
    public Builder anyValues(String... names) {
      Arrays.stream(names)
          .forEach(each -> parameters.add(Parameter.of(each, Parameter.Kind.ANY_VALUE)));
      return this;
    }

    public Builder parameters(Parameter... added) {
      parameters.addAll(List.of(added));
      return this;
    }

    public Builder typing(TypingRule rule) {
      typingRule = rule;
      return this;
    }

    /** Makes the result a string if the argument is one. */
    public Builder keepArgumentType() {
      keepsArgumentType = true;
      return this;
    }

    public Builder fallible() {
      isFallible = true;
      return this;
    }

    public Builder reach(ToIntFunction<Options> greatestAge) {
      reach = greatestAge;
      return this;
    }

    /** Makes this the definition of its name from {@code version} on, with another hash. */
    Builder since(LanguageVersion version) {
      since = version;
      return this;
    }

    public Builder namespace(String prefix) {
      namespace = prefix + ":";
      return this;
    }

    public Builder kernel(Function<Options, ? extends Kernel> factory) {
      kernelFactory = factory;
      return this;
    }

    public OperatorDefinition build() {
      return new OperatorDefinition(this);
    }
  }
}
