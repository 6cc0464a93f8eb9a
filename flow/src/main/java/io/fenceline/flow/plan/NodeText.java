package io.fenceline.flow.plan;

import static java.util.Objects.requireNonNullElse;

import java.util.List;

/** Describes nodes to the flow's author, without their options. */
final class NodeText {
  private static final int MAX_DEPTH = 2;

  private NodeText() {}

  static String describeNode(Plan plan, int nodeId) {
    return describeNode(plan, nodeId, 0);
  }

  private static String describeNode(Plan plan, int nodeId, int depth) {
    String name = plan.getHeader().namesByHash().get(plan.getNodeHash(nodeId));
    Node node = plan.getNodes().get(nodeId);
    if (name != null || depth > MAX_DEPTH) {
      return requireNonNullElse(name, "...");
    }
    List<String> arguments =
        node.arguments().stream().map(id -> describeNode(plan, id, depth + 1)).toList();
    return switch (node) {
      case Node.Constant(double value) ->
          Double.isNaN(value) ? "null" : Double.toString(value).replaceFirst("\\.0$", "");
      case Node.Elementwise call
          when arguments.size() == 2 && !Character.isLetter(call.operator().getName().charAt(0)) ->
          "(%s %s %s)".formatted(arguments.getFirst(), call.operator(), arguments.getLast());
      case Node.Elementwise call -> formatCall(call.operator(), arguments);
      case Node.TimeSeries call -> formatCall(call.operator(), arguments);
      case Node.Panel call -> formatCall(call.operator(), arguments);
      case Node.TableCall call -> formatCall(call.operator(), arguments);
      case Node.CrossSection call -> formatCall(call.operator(), arguments);
      case Node.Aggregate aggregate ->
          formatCall(aggregate.operator(), List.of(aggregate.input().name()));
      case Node.FirstRelease _ -> formatCall("first_release", arguments);
      case Node.StringCall call -> formatCall(call.operator(), arguments);
      case Node.Lookup _ -> formatCall("at_key", arguments);
      default -> "...";
    };
  }

  private static String formatCall(Object operator, List<String> arguments) {
    return "%s(%s)".formatted(operator, String.join(", ", arguments));
  }
}
