package io.fenceline.flow.check;

import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.Token;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The namespace and the loops in which a statement stands.
 *
 * @param prefix empty outside a namespace, and otherwise its qualified name and a dot
 */
record NameScope(String prefix, Map<String, Argument> loopVariables) {
  static final NameScope FLOW = new NameScope("", Map.of());

  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^}]*)}");
  private static final int MAX_NAME_LENGTH = 256;

  NameScope enterNamespace(Token name) {
    return new NameScope(qualifyName(name).text() + ".", Map.of());
  }

  NameScope bindVariable(Token name, Argument value) {
    Map<String, Argument> variables = new HashMap<>(loopVariables);
    variables.put(name.text(), value);
    return new NameScope(prefix, variables);
  }

  Token qualifyName(Token name) {
    return new Token(name.kind(), qualifyName(name.text(), name.position()), name.position());
  }

  /** Adds the prefix, and inserts the values of loop variables. */
  String qualifyName(String name, Position position) {
    String expanded =
        PLACEHOLDER.matcher(name).replaceAll(match -> formatVariable(match.group(1), position));
    if (expanded.length() > MAX_NAME_LENGTH && !expanded.equals(name)) {
      throw position.createError(
          "The name expands to %s characters".formatted(expanded.length()),
          "The limit is %s.".formatted(MAX_NAME_LENGTH));
    }
    return prefix + expanded;
  }

  private String formatVariable(String name, Position position) {
    Argument variable = loopVariables.get(name);
    if (variable == null) {
      throw position.createError(
          "'%s' is not the variable of an enclosing loop".formatted(name),
          "Put the statement between 'for %s in [...]' and 'end'.".formatted(name));
    }
    String text =
        variable.findConstant() instanceof RecordExpression.Text(String value)
            ? value
            : BigDecimal.valueOf(variable.requireConstant("A loop variable in a name"))
                .stripTrailingZeros()
                .toPlainString()
                .replace("-", "minus_");
    return text.replaceAll("[^\\p{L}\\w]", "_");
  }
}
