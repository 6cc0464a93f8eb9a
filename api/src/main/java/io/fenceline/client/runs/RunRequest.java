package io.fenceline.client.runs;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.client.flows.FlowFiles;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.core.ContentHash;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the windows of a flow that end in (from, to].
 *
 * @param snapshotId by default each input's newest seal; not for a live run
 * @param from by default the start of the data, or for a live run the present minus the delay
 * @param to by default all that the snapshot covers; not for a live run
 * @param mode by default batch
 * @param recompute whether a batch run computes published windows again and compares their hashes
 * @param speed the multiple of real time at which a replay runs; by default flat out
 * @param idempotencyKey a repeat with the same key returns the same run; the client generates one
 * @param waitMillis how long the response waits for the run to end, at most 30,000
 * @param onSeal whether the run publishes new windows at each seal, until it is cancelled
 * @param preview publishes nothing: the run ends at once, and each read of its results computes
 *     them
 * @param retain how long after the run's end its rows stay stored; by default for ever. A later
 *     read recomputes them
 * @param tags labels by which a listing finds the run
 */
public record RunRequest(
    FlowFiles flow,
    Map<String, Double> params,
    @Nullable ContentHash snapshotId,
    @Nullable Instant from,
    @Nullable Instant to,
    Run.@Nullable Mode mode,
    boolean recompute,
    @Nullable Double speed,
    @Nullable String idempotencyKey,
    long waitMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean onSeal,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean preview,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration retain,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> tags) {

  public static Builder builder(String flowText) {
    return builder(FlowFiles.of(flowText));
  }

  public static Builder builder(FlowFiles flow) {
    return new Builder(flow);
  }

  /** Returns a request that is safe to repeat, and whose response waits for up to {@code wait}. */
  public RunRequest prepareSubmission(Duration wait) {
    return new RunRequest(
        flow,
        params,
        snapshotId,
        from,
        to,
        mode,
        recompute,
        speed,
        IdempotencyKeys.getOrGenerate(idempotencyKey),
        wait.toMillis(),
        onSeal,
        preview,
        retain,
        List.copyOf(tags));
  }

  /** Sets the optional parts of a request. Null selects the default. */
  public static final class Builder {
    private final FlowFiles flow;
    private final Map<String, Double> params = new LinkedHashMap<>();
    private final List<String> tags = new ArrayList<>();
    private @Nullable ContentHash snapshotId;
    private @Nullable Instant from;
    private @Nullable Instant to;
    private Run.Mode mode = Run.Mode.BATCH;
    private boolean recompute;
    private boolean onSeal;
    private boolean preview;
    private @Nullable Duration retain;
    private @Nullable Double speed;
    private @Nullable String idempotencyKey;

    private Builder(FlowFiles flow) {
      this.flow = flow;
    }

    public Builder setParam(String name, double value) {
      params.put(name, value);
      return this;
    }

    public Builder addTag(String tag) {
      tags.add(tag);
      return this;
    }

    public Builder setSnapshotId(@Nullable ContentHash snapshotId) {
      this.snapshotId = snapshotId;
      return this;
    }

    public Builder setFrom(@Nullable Instant from) {
      this.from = from;
      return this;
    }

    public Builder setTo(@Nullable Instant to) {
      this.to = to;
      return this;
    }

    public Builder setMode(Run.Mode mode) {
      this.mode = mode;
      return this;
    }

    public Builder setRecompute(boolean recompute) {
      this.recompute = recompute;
      return this;
    }

    public Builder setOnSeal(boolean onSeal) {
      this.onSeal = onSeal;
      return this;
    }

    public Builder setPreview(boolean preview) {
      this.preview = preview;
      return this;
    }

    public Builder setRetain(@Nullable Duration retain) {
      this.retain = retain;
      return this;
    }

    public Builder setSpeed(@Nullable Double speed) {
      this.speed = speed;
      return this;
    }

    public Builder setIdempotencyKey(@Nullable String idempotencyKey) {
      this.idempotencyKey = idempotencyKey;
      return this;
    }

    public RunRequest build() {
      return new RunRequest(
          flow,
          Map.copyOf(params),
          snapshotId,
          from,
          to,
          mode,
          recompute,
          speed,
          idempotencyKey,
          0,
          onSeal,
          preview,
          retain,
          List.copyOf(tags));
    }
  }
}
