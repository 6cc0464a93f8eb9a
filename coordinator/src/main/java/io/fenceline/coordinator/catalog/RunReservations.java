package io.fenceline.coordinator.catalog;

import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.ReservationRequest;
import io.fenceline.protocol.catalog.ReservationRequest.AddReservation;
import io.fenceline.protocol.catalog.ReservationRequest.ListReservations;
import io.fenceline.protocol.catalog.ReservationRequest.RemoveReservation;
import io.fenceline.protocol.catalog.ReservationRequest.Reservations;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import java.util.HashMap;
import java.util.Map;

/**
 * The leader's reservations of run quotas, which end with its term. Guarded by the group's lock.
 */
final class RunReservations implements GroupListener<CatalogMachine> {
  /** Ends the reservation of a gateway that has died. */
  static final long RESERVATION_NANOS = 60 * Times.SECOND;

  private record Reservation(byte[] value, long deadlineNanos) {}

  private static final class Account {
    final Map<Long, Reservation> reservationsById = new HashMap<>();
    long version;

    Account(long version) {
      this.version = version;
    }
  }

  private final Map<String, Account> accountsByUser = new HashMap<>();

  Object handleRequest(ReservationRequest request, LogTime now) {
    return switch (request) {
      case ListReservations(String user) -> {
        Account account = getAccount(user, now);
        yield new Reservations(
            account.version,
            account.reservationsById.values().stream().map(Reservation::value).toList());
      }
      case AddReservation addition -> addReservation(addition, now);
      case RemoveReservation(String user, long requestId) ->
          getAccount(user, now).reservationsById.remove(requestId) != null;
    };
  }

  @Override
  public void onLeadershipLost() {
    accountsByUser.clear();
  }

  private boolean addReservation(AddReservation addition, LogTime now) {
    Account account = getAccount(addition.user(), now);
    if (account.version == addition.expectedVersion()) {
      account.version++;
      account.reservationsById.put(
          addition.requestId(),
          new Reservation(addition.value(), now.elapsedNanos() + RESERVATION_NANOS));
    }
    return account.reservationsById.containsKey(addition.requestId());
  }

  /** Versions start at the clock's nanoseconds, so that none repeats one of an earlier leader. */
  private Account getAccount(String user, LogTime now) {
    Account account = accountsByUser.computeIfAbsent(user, _ -> new Account(now.wallNanos()));
    account.reservationsById.values().removeIf(each -> each.deadlineNanos() < now.elapsedNanos());
    return account;
  }
}
