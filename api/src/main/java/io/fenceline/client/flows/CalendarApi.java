package io.fenceline.client.flows;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Records;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that add, change and list calendars. */
public final class CalendarApi {
  public static final int MAX_FILE_BYTES = 4 << 20;

  /**
   * The calendar to add or update.
   *
   * @param timezone the exchange's zone, in which {@code --session-close} dates the sessions
   * @param holidays true lets an update remove past dates, as holidays that were always known
   */
  public record CalendarName(String name, @Nullable String timezone, @Nullable Boolean holidays) {
    public static CalendarName of(String name) {
      return Records.createRecord(CalendarName.class, name);
    }

    public CalendarName withTimezone(@Nullable String value) {
      return Records.replaceComponent(this, "timezone", value);
    }

    public CalendarName withHolidays(boolean value) {
      return Records.replaceComponent(this, "holidays", value ? true : null);
    }
  }

  public record CalendarSummary(
      String name,
      ContentHash calendarId,
      int sessionCount,
      Instant firstOpen,
      Instant lastClose) {}

  /**
   * Either of two closures.
   *
   * @param date an ISO date, whose sessions are removed
   * @param time the new close of the session that contains it
   */
  public record CloseRequest(String name, @Nullable String date, @Nullable Instant time) {
    public static CloseRequest of(String name) {
      return Records.createRecord(CloseRequest.class, name);
    }

    public CloseRequest withDate(@Nullable String value) {
      return Records.replaceComponent(this, "date", value);
    }

    public CloseRequest withTime(@Nullable Instant value) {
      return Records.replaceComponent(this, "time", value);
    }
  }

  public record CalendarList(List<CalendarSummary> calendars) {}

  public static final Endpoint<CalendarName, CalendarSummary> ADD_CALENDAR =
      Endpoint.post(
              "/v1/calendars/{name}",
              Permission.IMPORT,
              "Add a calendar from a CSV with the columns open,close",
              CalendarName.class,
              CalendarSummary.class)
          .withUpload();

  public static final Endpoint<CalendarName, CalendarSummary> UPDATE_CALENDAR =
      Endpoint.post(
              "/v1/calendars/{name}/sessions",
              Permission.ADMIN,
              "Extend or correct a calendar: a CSV's sessions replace those from its first open to its last close",
              CalendarName.class,
              CalendarSummary.class)
          .withUpload();

  public static final Endpoint<CloseRequest, CalendarSummary> CLOSE_SESSION =
      Endpoint.post(
          "/v1/calendars/{name}/closures",
          Permission.ADMIN,
          "Remove the sessions of a date, or close a session early",
          CloseRequest.class,
          CalendarSummary.class);

  public static final Endpoint<Empty, CalendarList> LIST_CALENDARS =
      Endpoint.get(
          "/v1/calendars", Permission.READ, "List the calendars", Empty.class, CalendarList.class);

  private CalendarApi() {}
}
