package io.fenceline.gateway;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.flow.SampleFlows;
import java.time.Instant;

/**
 * Loads and links the code that compiles a flow, which would otherwise delay a new gateway's first
 * run. journal/cold-start.md has the measurements.
 */
final class GatewayWarmUp {
  private GatewayWarmUp() {}

  static void startThread() {
    Thread.ofPlatform().daemon().name("warm-up").start(GatewayWarmUp::runSamples);
  }

  private static void runSamples() {
    SampleFlows.compileFlows();
    RunRequest request = RunRequest.builder("").setFrom(Instant.EPOCH).build();
    Codec.fromJson(Codec.toJson(request), RunRequest.class);
    Codec.toJson(Codec.fromJson("{}", Run.class));
  }
}
