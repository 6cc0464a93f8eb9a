package io.fenceline.client.flows;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The endpoints that compile flows and list their names and versions. */
public final class FlowApi {
  public record CheckRequest(FlowFiles flow, Map<String, Double> params) {}

  /**
   * What the compiler found.
   *
   * @param lookbackBars the number of bars before its last bar on which a window can depend
   * @param estimatedMemoryBytes the heap that one task needs for {@code estimatedKeyCount} keys
   * @param sharedColumns the expressions that a long batch run would now share with other flows
   */
  public record FlowSummary(
      String name,
      ContentHash flowId,
      List<String> inputs,
      Map<String, Double> params,
      List<String> columns,
      Duration bar,
      Duration window,
      Duration delay,
      int lookbackBars,
      long estimatedKeyCount,
      long estimatedMemoryBytes,
      List<String> sharedColumns) {}

  public record ListFlowsRequest(@Nullable String owner) {}

  public record NamedFlow(String owner, String name) {}

  public record FlowList(List<NamedFlow> flows) {}

  /** Selects the newest {@code limit} versions below {@code before}. */
  public record ListVersionsRequest(
      String owner, String name, @Nullable Long before, @Nullable Integer limit) {}

  /**
   * One definition that ran under a name. Its number and flow id never change.
   *
   * @param runId its newest live run, or else its first run
   * @param isLatest whether {@code NAME@latest} names it
   */
  public record FlowVersion(
      long version,
      ContentHash flowId,
      Map<String, Double> params,
      Instant createTime,
      String runId,
      boolean isLatest) {}

  public record FlowVersionList(List<FlowVersion> versions) {}

  public static final Endpoint<CheckRequest, FlowSummary> CHECK_FLOW =
      Endpoint.post(
          "/v1/flows/check",
          Permission.RUN,
          "Compile a flow without running it",
          CheckRequest.class,
          FlowSummary.class);

  public static final Endpoint<ListFlowsRequest, FlowList> LIST_FLOWS =
      Endpoint.get(
          "/v1/flows",
          Permission.READ,
          "List the flow names",
          ListFlowsRequest.class,
          FlowList.class);

  public static final Endpoint<ListVersionsRequest, FlowVersionList> LIST_VERSIONS =
      Endpoint.get(
          "/v1/flows/{owner}/{name}",
          Permission.READ,
          "List a flow name's versions, newest first",
          ListVersionsRequest.class,
          FlowVersionList.class);

  private FlowApi() {}
}
