package io.fenceline.flow.check;

import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.syntax.Position;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.flow.syntax.Token;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The states of one pass of the checker.
 *
 * <p>A state's typing can depend on later states, so the checker repeats its pass. At first it
 * takes each state to be both global and key-bound, which every operator accepts. It marks those
 * whose expression is not global as per-key until it finds no more, and then the rest as global. It
 * likewise finds the states that keep a recorded value, which no factor can adjust afterwards. Not
 * thread-safe.
 */
final class States {
  private static final int MAX_STATE_COUNT = 256;

  /** {@code isFinal} tells that all states outside {@code perKeyNames} are global. */
  record Assumption(Set<String> perKeyNames, Set<String> recordedNames, boolean isFinal) {
    static final Assumption INITIAL = new Assumption(Set.of(), Set.of(), false);
  }

  private final PlanBuilder builder;
  private final CallLowering lowering;
  private final Assumption assumption;
  private final Set<String> perKeyNames;
  private final Set<String> recordedNames;

  /** States are numbered in the order of their first mention, so that no id covers a name. */
  private final Map<String, Integer> indexes = new HashMap<>();

  private final SequencedMap<String, Position> undefinedNames = new LinkedHashMap<>();
  private final SequencedMap<Term, Token> definitions = new LinkedHashMap<>();

  States(PlanBuilder builder, CallLowering lowering, Assumption assumption) {
    this.builder = builder;
    this.lowering = lowering;
    this.assumption = assumption;
    perKeyNames = new HashSet<>(assumption.perKeyNames());
    recordedNames = new HashSet<>(assumption.recordedNames());
  }

  /** Returns the name of the state that {@code value} is. */
  Optional<String> findName(Value value) {
    return Optional.ofNullable(
            value instanceof Value.Bars bars ? definitions.get(bars.term()) : null)
        .map(Token::text);
  }

  Optional<Token> findFirstState() {
    return definitions.values().stream().findFirst();
  }

  Value.Bars lowerPrior(String name, Position position) {
    if (!indexes.containsKey(name)) {
      undefinedNames.put(name, position);
    }
    return new Value.Bars(createPrior(name, getTyping(name)))
        .withBasis(
            recordedNames.contains(name)
                ? SplitBasis.RECORDED.withAge(SplitBasis.UNKNOWN_AGE)
                : SplitBasis.INVARIANT)
        .withLags(LagAnalysis.derivePrior());
  }

  /** {@code name} is qualified. */
  Value.Bars defineState(Token name, Argument value, @Nullable Argument condition) {
    if (definitions.size() == MAX_STATE_COUNT) {
      throw name.position()
          .createError(
              "The flow has more than %s states".formatted(MAX_STATE_COUNT), "Split the flow.");
    }
    Term term = value.requireNumber().requireTerm();
    SplitBasis basis = lowering.getSplitAdjustments().checkState(name.text(), value);
    if (basis.kind() == SplitBasis.Kind.RECORDED) {
      recordedNames.add(name.text());
    }
    if (condition != null) {
      term =
          lowering.createElementwise(
              "if", condition.requireNumber().requireTerm(), term, createNull());
    }
    if (!term.getTyping().global()) {
      perKeyNames.add(name.text());
      if (!term.getTyping().keyBound()) {
        term =
            lowering.createElementwise(
                "if", createActivation(name.text(), term), term, createNull());
      }
    }
    Term state = createState(name.text(), getTyping(name.text()), term);
    undefinedNames.remove(name.text());
    definitions.put(state, name);
    return new Value.Bars(state)
        .withBasis(basis)
        .withLags(LagAnalysis.deriveState(value, Stream.ofNullable(condition)));
  }

  /** Returns what the next pass assumes, or nothing if this pass has the right typings. */
  Optional<Assumption> findNextAssumption() {
    undefinedNames.forEach((name, position) -> {
      throw position.createError(
          "'%s' is not a state".formatted(name),
          Suggestions.suggestName(
              name,
              definitions.values().stream().map(Token::text).toList(),
              "Declare it with 'state', or read an earlier bar with lag(...)."));
    });
    boolean isStable = assumption.isFinal() && recordedNames.equals(assumption.recordedNames());
    return definitions.isEmpty() || isStable
        ? Optional.empty()
        : Optional.of(
            new Assumption(
                perKeyNames, recordedNames, perKeyNames.equals(assumption.perKeyNames())));
  }

  /**
   * Creates a hidden state that is 1 from the first bar in which {@code term} reads a key's value.
   */
  private Term createActivation(String stateName, Term term) {
    String name = "#" + stateName;
    Term anyValue =
        lowering.createElementwise(
            "coalesce",
            Stream.concat(
                    Stream.of(createPrior(name, Typing.KEY_BOUND)),
                    term.listKeyBoundParts().stream())
                .toArray(Term[]::new));
    Term flag =
        lowering.createElementwise(
            "if",
            lowering.createElementwise("is_null", anyValue),
            createNull(),
            lowering.lowerNumber(1).term());
    return createState(name, Typing.KEY_BOUND, flag);
  }

  private Term createState(String name, Typing typing, Term argument) {
    int index = getIndex(name);
    Term state =
        builder.createTerm(typing, List.of(argument), ids -> new Node.State(ids.getFirst(), index));
    builder.addState(state);
    return state;
  }

  private Term createPrior(String name, Typing typing) {
    int index = getIndex(name);
    return builder.createTerm(typing, List.of(), _ -> new Node.Prior(index));
  }

  private Term createNull() {
    return lowering.lowerNumber(Double.NaN).term();
  }

  private int getIndex(String name) {
    return indexes.computeIfAbsent(name, _ -> indexes.size());
  }

  private Typing getTyping(String name) {
    return perKeyNames.contains(name)
        ? Typing.KEY_BOUND
        : Typing.ofNumber(!assumption.isFinal(), true);
  }
}
