package io.fenceline.protocol.catalog;

import java.util.List;

/**
 * Reads or changes the reservations of a user's submissions that are under way. They are only in
 * the memory of the catalog's leader, so that no submission waits for a disk because of them.
 */
public sealed interface ReservationRequest {
  /** {@code version} changes with each addition and each leader. */
  record Reservations(long version, List<byte[]> values) {}

  record ListReservations(String user)
      implements ReservationRequest, CatalogRequest<Reservations> {}

  /**
   * Adds a reservation, and replies false instead if the user's version is not {@code
   * expectedVersion}. A repeat of an addition replies true.
   */
  record AddReservation(String user, long expectedVersion, long requestId, byte[] value)
      implements ReservationRequest, CatalogRequest<Boolean> {}

  /** Replies false if the reservation has expired, or was made at an earlier leader. */
  record RemoveReservation(String user, long requestId)
      implements ReservationRequest, CatalogRequest<Boolean> {}
}
