package io.fenceline.client.flows;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import java.time.Instant;
import java.util.List;

/** The endpoints that add and list calendars. */
public final class CalendarApi {
  public static final int MAX_FILE_BYTES = 4 << 20;

  public record CalendarName(String name) {}

  public record CalendarSummary(
      String name,
      ContentHash calendarId,
      int sessionCount,
      Instant firstOpen,
      Instant lastClose) {}

  public record CalendarList(List<CalendarSummary> calendars) {}

  public static final Endpoint<CalendarName, CalendarSummary> ADD_CALENDAR =
      Endpoint.post(
              "/v1/calendars/{name}",
              Permission.IMPORT,
              "Add a calendar from a CSV with the columns open,close",
              CalendarName.class,
              CalendarSummary.class)
          .withUpload();

  public static final Endpoint<Empty, CalendarList> LIST_CALENDARS =
      Endpoint.get(
          "/v1/calendars", Permission.READ, "List the calendars", Empty.class, CalendarList.class);

  private CalendarApi() {}
}
