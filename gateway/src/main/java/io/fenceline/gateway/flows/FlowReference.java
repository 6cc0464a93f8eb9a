package io.fenceline.gateway.flows;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A parsed {@code [OWNER:]NAME@VERSION}, whose {@code selector} is a number or a word. */
public record FlowReference(FlowApi.NamedFlow flow, String selector) {
  private static final Pattern WORD = Pattern.compile("[A-Za-z][A-Za-z0-9_-]{0,63}");
  private static final Pattern PATTERN =
      Pattern.compile(
          "(?:(?<owner>[^:@/]+):)?(?<name>[^:@/]+)@(?<selector>[0-9]{1,9}|" + WORD + ")");

  /** Returns nothing for text of another form. The owner defaults to {@code user}. */
  public static Optional<FlowReference> parse(String text, String user) {
    Matcher matcher = PATTERN.matcher(text);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    var flow =
        new FlowApi.NamedFlow(
            Objects.requireNonNullElse(matcher.group("owner"), user), matcher.group("name"));
    return Optional.of(new FlowReference(flow, matcher.group("selector")));
  }

  public static FlowReference parseOrRefuse(String text, String user) {
    return parse(text, user)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.INVALID_ARGUMENT,
                "Invalid flow '%s': expected [OWNER:]NAME@VERSION, with a number, an alias or 'latest'"
                    .formatted(text)));
  }

  public static boolean isAlias(String selector) {
    return WORD.matcher(selector).matches() && !selector.equals("latest");
  }

  public FlowReference withVersion(long version) {
    return new FlowReference(flow, Long.toString(version));
  }

  @Override
  public String toString() {
    return flow.owner() + ":" + flow.name() + "@" + selector;
  }
}
