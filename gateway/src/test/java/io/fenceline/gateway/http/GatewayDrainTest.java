package io.fenceline.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Times;
import io.fenceline.gateway.ManualTimeSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class GatewayDrainTest {
  private final AtomicBoolean isDraining = new AtomicBoolean();
  private final ManualTimeSource clock = new ManualTimeSource();
  private final GatewayDrain drain = new GatewayDrain(isDraining::get, clock);

  @Test
  void endsEarlierSubscriptionsGradually() {
    List<GatewayDrain.Handover> handovers =
        Stream.generate(drain::addSubscription).limit(1_000).toList();
    clock.advanceNanos(Times.HOUR);
    assertThat(countDue(handovers)).isZero();

    isDraining.set(true);
    assertThat(drain.addSubscription()).isNull();
    clock.advanceNanos(GatewayDrain.HANDOVER_NANOS / 2);
    assertThat(countDue(handovers)).isBetween(300L, 700L);
    clock.advanceNanos(GatewayDrain.HANDOVER_NANOS / 2);
    assertThat(countDue(handovers)).isEqualTo(1_000);

    assertThat(drain.isDrained()).isFalse();
    handovers.forEach(GatewayDrain.Handover::close);
    assertThat(drain.isDrained()).isTrue();
    isDraining.set(false);
    assertThat(drain.isDrained()).isFalse();
  }

  @Test
  void drainEndsDespiteASubscriberThatDoesNotRead() {
    drain.addSubscription();
    isDraining.set(true);
    assertThat(drain.isDrained()).isFalse();

    clock.advanceNanos(GatewayDrain.TIMEOUT_NANOS);

    assertThat(drain.isDrained()).isTrue();
  }

  private static long countDue(List<GatewayDrain.Handover> handovers) {
    return handovers.stream()
        .filter(handover -> Assertions.catchThrowable(handover::checkNotDue) != null)
        .count();
  }
}
