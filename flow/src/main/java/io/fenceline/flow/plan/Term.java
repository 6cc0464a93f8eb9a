package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.Typing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A bar-level expression that has no node id yet. Equal expressions have equal hashes, which is how
 * {@link PlanBuilder} shares them. Immutable.
 */
public final class Term {
  private final Typing typing;
  private final List<Term> arguments;
  private final Function<List<Integer>, Node> nodeFactory;
  private final ContentHash hash;
  private final long reach;
  private final Revisions revisions;
  private final long lookbackBars;
  private final boolean needsKeyName;

  /** Whether its arguments are internal to its lowering, and not expressions of the flow. */
  private final boolean isOpaque;

  Term(
      Typing typing,
      List<Term> arguments,
      Function<List<Integer>, Node> nodeFactory,
      Schedule schedule) {
    this.typing = typing;
    this.arguments = List.copyOf(arguments);
    this.nodeFactory = nodeFactory;
    Node prototype = nodeFactory.apply(Collections.nCopies(arguments.size(), 0));
    hash =
        new CanonicalHasher("node")
            .addNode(prototype)
            .addAll(arguments, (hasher, argument) -> hasher.addHash(argument.hash))
            .finishHash();
    reach = computeReach(prototype, schedule);
    revisions = Revisions.derive(prototype, typing, arguments);
    lookbackBars = reach + arguments.stream().mapToLong(Term::getLookbackBars).max().orElse(0);
    needsKeyName =
        prototype instanceof Node.Key
            || (!typing.keyBound()
                && !typing.global()
                && arguments.stream().anyMatch(Term::needsKeyName));
    isOpaque = false;
  }

  private Term(Term other, List<Term> arguments, ContentHash hash, boolean isOpaque) {
    typing = other.typing;
    this.arguments = arguments;
    nodeFactory = other.nodeFactory;
    reach = other.reach;
    revisions = other.revisions;
    lookbackBars = other.lookbackBars;
    needsKeyName = other.needsKeyName;
    this.hash = hash;
    this.isOpaque = isOpaque;
  }

  /** Returns an upper bound, over all bars of {@code schedule}, of the age that a node reads. */
  static long computeReach(Node node, Schedule schedule) {
    long reach = node.getOperatorReach();
    if (node.isByTimeOfDay()) {
      return reach * schedule.getMaxBarsPerSession();
    }
    return node.countsSessions() ? reach + schedule.getMaxBarsPerSession() : reach;
  }

  /** Returns this term as one part of {@link #listKeyBoundParts}, with the same hash. */
  public Term toOpaque() {
    return new Term(this, arguments, hash, true);
  }

  /** Returns this term with a hash that no result from before {@code version} has. */
  public Term withVersionedHash(LanguageVersion version) {
    return new Term(this, arguments, CanonicalHasher.hashWithVersion(hash, version), isOpaque);
  }

  /** Returns this term over arguments with the same values and typings, and with the same hash. */
  Term withArguments(List<Term> equalArguments) {
    return new Term(this, equalArguments, hash, isOpaque);
  }

  /** Returns this unary operator over another argument, with the same typing. */
  Term applyTo(Term argument, Schedule schedule) {
    return new Term(typing, List.of(argument), nodeFactory, schedule);
  }

  public Typing getTyping() {
    return typing;
  }

  /**
   * Tells whether the value for a key without records depends on that key's name. A live run cannot
   * compute it before the key's first record.
   */
  public boolean needsKeyName() {
    return needsKeyName;
  }

  /** Returns the greatest age of a bar on which this expression depends. */
  public long getLookbackBars() {
    return lookbackBars;
  }

  /**
   * Lists the key-bound subexpressions that are outside global ones and outside other states. It
   * omits element-wise ones, which have a value only if one of the others has.
   */
  public List<Term> listKeyBoundParts() {
    List<Term> parts = new ArrayList<>();
    Set<ContentHash> visited = new HashSet<>();
    Deque<Term> stack = new ArrayDeque<>(List.of(this));
    while (!stack.isEmpty()) {
      Term term = stack.pop();
      if (!term.typing.global() && visited.add(term.hash)) {
        Node node = term.createNode(Collections.nCopies(term.arguments.size(), 0));
        if (term.typing.keyBound() && (term.isOpaque || !(node instanceof Node.Elementwise))) {
          parts.add(term);
        }
        if (!(term.isOpaque
            || node instanceof Node.State
            || node instanceof Node.AdjustmentFactor)) {
          term.arguments.forEach(stack::push);
        }
      }
    }
    return parts;
  }

  public boolean isPrior() {
    return arguments.isEmpty() && createNode(List.of()) instanceof Node.Prior;
  }

  Revisions getRevisions() {
    return revisions;
  }

  long getReach() {
    return reach;
  }

  List<Term> getArguments() {
    return arguments;
  }

  public ContentHash getHash() {
    return hash;
  }

  Node createNode(List<Integer> argumentIds) {
    return nodeFactory.apply(argumentIds);
  }
}
