package io.fenceline.flow.check;

import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.syntax.Expression;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.flow.syntax.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Assigns the positional and named arguments of a call to parameters. */
final class ArgumentMatcher {
  private final List<Parameter> parameters;
  private final Expression.Call call;
  private final Map<String, Argument> matched = new HashMap<>();

  private ArgumentMatcher(List<Parameter> parameters, Expression.Call call) {
    this.parameters = parameters;
    this.call = call;
  }

  /** Maps parameter names to {@code arguments}, which are the checked arguments of {@code call}. */
  static Map<String, Argument> matchArguments(
      List<Parameter> parameters, Expression.Call call, List<Argument> arguments) {
    var matcher = new ArgumentMatcher(parameters, call);
    int positionalCount =
        (int) call.arguments().stream().takeWhile(argument -> argument.name() == null).count();
    matcher.matchPositional(arguments.subList(0, positionalCount));
    for (int index = positionalCount; index < arguments.size(); index++) {
      matcher.matchNamed(call.arguments().get(index).name(), arguments.get(index));
    }
    for (Parameter parameter : parameters) {
      if (parameter.required() && !matcher.matched.containsKey(parameter.name())) {
        throw call.position()
            .createError(
                "'%s' lacks the argument %s".formatted(call.name(), parameter.name()),
                matcher.formatUsage());
      }
    }
    return matcher.matched;
  }

  private void matchPositional(List<Argument> arguments) {
    for (int index = 0; index < arguments.size(); index++) {
      Argument argument = arguments.get(index);
      if (index == parameters.size() || !parameters.get(index).required()) {
        throw argument
            .position()
            .createError(
                "Too many positional arguments for '%s'".formatted(call.name()), formatUsage());
      }
      Parameter parameter = parameters.get(index);
      if (parameter.kind() == Parameter.Kind.VARIADIC) {
        var rest = new Value.Elements(arguments.subList(index, arguments.size()));
        matched.put(parameter.name(), new Argument(rest, argument.position(), ""));
        return;
      }
      matched.put(parameter.name(), argument);
    }
  }

  private void matchNamed(@Nullable Token name, Argument argument) {
    if (name == null) {
      throw argument
          .position()
          .createError("A positional argument follows a named one", formatUsage());
    }
    List<String> names = parameters.stream().map(Parameter::name).toList();
    if (!names.contains(name.text())) {
      throw name.position()
          .createError(
              "'%s' has no parameter '%s'".formatted(call.name(), name.text()),
              Suggestions.suggestName(name.text(), names, formatUsage()));
    }
    if (matched.put(name.text(), argument) != null) {
      throw name.position()
          .createError("The argument %s is given twice".formatted(name.text()), "Remove one.");
    }
  }

  private String formatUsage() {
    return "Write %s.".formatted(Parameter.formatSignature(call.name(), parameters));
  }
}
