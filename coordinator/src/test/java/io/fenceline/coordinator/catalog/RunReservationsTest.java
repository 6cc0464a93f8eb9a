package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.catalog.ReservationRequest;
import io.fenceline.protocol.catalog.ReservationRequest.AddReservation;
import io.fenceline.protocol.catalog.ReservationRequest.ListReservations;
import io.fenceline.protocol.catalog.ReservationRequest.RemoveReservation;
import io.fenceline.protocol.catalog.ReservationRequest.Reservations;
import io.fenceline.raft.state.LogTime;
import org.junit.jupiter.api.Test;

class RunReservationsTest {
  private final RunReservations reservations = new RunReservations();
  private long nowNanos;

  @Test
  void refusesAnAdditionThatMissedAnotherEvenAfterItsRemoval() {
    long version = listReservations().version();
    assertThat(addReservation(version, 1)).isTrue();
    assertThat(addReservation(version, 1)).isTrue();
    assertThat(listReservations().values()).hasSize(1);

    sendRequest(new RemoveReservation("ann", 1));

    assertThat(listReservations().values()).isEmpty();
    assertThat(addReservation(version, 2)).isFalse();
  }

  @Test
  void refusesTheVersionOfAnEarlierTerm() {
    long version = listReservations().version();

    reservations.onLeadershipLost();

    assertThat(addReservation(version, 1)).isFalse();
  }

  @Test
  void endsAReservationThatIsNeverRemoved() {
    addReservation(listReservations().version(), 1);

    nowNanos += RunReservations.RESERVATION_NANOS;

    assertThat(listReservations().values()).isEmpty();
  }

  private Reservations listReservations() {
    return (Reservations) sendRequest(new ListReservations("ann"));
  }

  private boolean addReservation(long expectedVersion, long requestId) {
    return (Boolean)
        sendRequest(new AddReservation("ann", expectedVersion, requestId, new byte[0]));
  }

  private Object sendRequest(ReservationRequest request) {
    nowNanos += 1_000;
    return reservations.handleRequest(request, new LogTime(nowNanos, nowNanos));
  }
}
