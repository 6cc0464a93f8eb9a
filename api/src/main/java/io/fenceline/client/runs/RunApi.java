package io.fenceline.client.runs;

import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Records;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The endpoints that submit, inspect and control runs. */
public final class RunApi {
  public static final int MAX_SWEEP_RUN_COUNT = 1_000;

  /** Asks for one run of each combination of the values in {@code grid}, on one snapshot. */
  public record SweepRequest(RunRequest run, Map<String, List<Double>> grid) {}

  public record RunReference(String runId) {}

  /** The response waits up to {@code waitMillis}, at most 30,000, for the run to end. */
  public record GetRunRequest(String runId, long waitMillis) {}

  /**
   * Selects the newest {@code limit} runs that were submitted before {@code before}, and match each
   * other field that is set.
   *
   * @param after the exclusive lower bound of the submission time
   * @param flow a flow's name, or {@code [OWNER:]NAME@VERSION}
   * @param tag the tags that a run must all have
   */
  public record ListRunsRequest(
      @Nullable String owner,
      Run.@Nullable State state,
      @Nullable Instant before,
      @Nullable Integer limit,
      @Nullable Instant after,
      @Nullable String flow,
      List<String> tag,
      @Nullable ContentHash sweepId) {
    public static final ListRunsRequest ALL = Records.createRecord(ListRunsRequest.class);

    public ListRunsRequest withOwner(@Nullable String value) {
      return Records.replaceComponent(this, "owner", value);
    }

    public ListRunsRequest withState(Run.@Nullable State value) {
      return Records.replaceComponent(this, "state", value);
    }

    public ListRunsRequest withBefore(@Nullable Instant value) {
      return Records.replaceComponent(this, "before", value);
    }

    public ListRunsRequest withLimit(@Nullable Integer value) {
      return Records.replaceComponent(this, "limit", value);
    }

    public ListRunsRequest withAfter(@Nullable Instant value) {
      return Records.replaceComponent(this, "after", value);
    }

    public ListRunsRequest withFlow(@Nullable String value) {
      return Records.replaceComponent(this, "flow", value);
    }

    public ListRunsRequest withTags(List<String> value) {
      return Records.replaceComponent(this, "tag", value);
    }

    public ListRunsRequest withSweepId(@Nullable ContentHash value) {
      return Records.replaceComponent(this, "sweepId", value);
    }
  }

  /**
   * {@code version} is null if the run's definition has none under its name, as after a preview.
   */
  public record RunVersion(@Nullable Long version) {}

  /**
   * Who cancelled or stopped a run.
   *
   * @param user null if the run was not interrupted, or not by a user
   * @param cause the change of a dataset that stopped a stream, if one did
   */
  public record Interruption(@Nullable String user, @Nullable String cause) {}

  /** Selects the run's finished windows that end in (from, to]. */
  public record VerifyRequest(
      String runId,
      @Nullable Instant from,
      @Nullable Instant to,
      @Nullable String idempotencyKey) {}

  public record RunList(List<Run> runs) {}

  /**
   * The flow version that an input names.
   *
   * @param reference {@code OWNER:NAME@VERSION}
   * @param runId a run that holds its definition
   */
  public record UpstreamFlow(String reference, String runId) {}

  /**
   * {@code upstreams} has an entry for each of the {@code inputs} that is a flow.
   *
   * @param outputDatasets the datasets that each output reads; null before release 0.7.0
   * @param datasetKeys the keys of each dataset that is narrowed to some; null before release 0.7.0
   */
  public record RunFlow(
      FlowFiles flow,
      Map<String, Double> params,
      List<String> inputs,
      List<String> columns,
      Duration window,
      Map<String, UpstreamFlow> upstreams,
      @Nullable Map<String, List<String>> outputDatasets,
      @Nullable Map<String, List<String>> datasetKeys) {}

  /** {@code restorationRunIds} recompute those of the pinned windows that had been evicted. */
  public record PinResult(List<String> restorationRunIds) {}

  public record AttemptList(List<TaskAttempt> attempts) {}

  public static final Endpoint<RunRequest, Run> SUBMIT_RUN =
      Endpoint.post(
          "/v1/runs",
          Permission.RUN,
          "Start a batch, replay or live run",
          RunRequest.class,
          Run.class);

  public static final Endpoint<SweepRequest, RunList> SUBMIT_SWEEP =
      Endpoint.post(
          "/v1/sweeps",
          Permission.RUN,
          "Start a run for each combination of parameters",
          SweepRequest.class,
          RunList.class);

  public static final Endpoint<ListRunsRequest, RunList> LIST_RUNS =
      Endpoint.get(
          "/v1/runs",
          Permission.READ,
          "List runs, newest first",
          ListRunsRequest.class,
          RunList.class);

  public static final Endpoint<GetRunRequest, Run> GET_RUN =
      Endpoint.get(
          "/v1/runs/{run_id}",
          Permission.READ,
          "Get a run, or wait for its end",
          GetRunRequest.class,
          Run.class);

  public static final Endpoint<RunReference, RunFlow> GET_FLOW =
      Endpoint.get(
          "/v1/runs/{run_id}/flow",
          Permission.READ,
          "Get a run's source and columns",
          RunReference.class,
          RunFlow.class);

  public static final Endpoint<RunReference, RunVersion> GET_VERSION =
      Endpoint.get(
          "/v1/runs/{run_id}/version",
          Permission.READ,
          "Get the version number of a run's flow",
          RunReference.class,
          RunVersion.class);

  public static final Endpoint<RunReference, Interruption> GET_INTERRUPTION =
      Endpoint.get(
          "/v1/runs/{run_id}/interruption",
          Permission.READ,
          "Get who cancelled or stopped a run, and why",
          RunReference.class,
          Interruption.class);

  public static final Endpoint<RunReference, AttemptList> LIST_ATTEMPTS =
      Endpoint.get(
          "/v1/runs/{run_id}/attempts",
          Permission.READ,
          "List a run's task attempts, with leases and rejected writes",
          RunReference.class,
          AttemptList.class);

  public static final Endpoint<RunReference, CriticalPath> GET_CRITICAL_PATH =
      Endpoint.get(
          "/v1/runs/{run_id}/critical-path",
          Permission.READ,
          "Divide the wait for an ended run into phases",
          RunReference.class,
          CriticalPath.class);
  public static final Endpoint<RunReference, Run> CANCEL_RUN =
      createAction("cancel", "Cancel a run (owner or admin)");

  public static final Endpoint<RunReference, Run> STOP_STREAM =
      createAction("stop", "Stop a live run (owner or admin)");

  public static final Endpoint<RunReference, Run> RETRY_RUN =
      createAction("retry", "Resume a failed or cancelled run (owner or admin)");

  public static final Endpoint<VerifyRequest, Run> VERIFY_RUN =
      Endpoint.post(
          "/v1/runs/{run_id}/verify",
          Permission.RUN,
          "Start a run that recomputes this run's windows and compares their hashes",
          VerifyRequest.class,
          Run.class);

  public static final Endpoint<RunReference, PinResult> PIN_RESULTS =
      Endpoint.post(
          "/v1/runs/{run_id}/pin",
          Permission.RUN,
          "Keep a run's rows stored for ever (owner or admin)",
          RunReference.class,
          PinResult.class);

  private RunApi() {}

  private static Endpoint<RunReference, Run> createAction(String name, String summary) {
    return Endpoint.post(
        "/v1/runs/{run_id}/" + name, Permission.RUN, summary, RunReference.class, Run.class);
  }
}
