package io.fenceline.cli.flows;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.flows.CalendarApi.CalendarSummary;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.core.Times;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code calendar} commands. */
public final class CalendarCommands {
  private CalendarCommands() {}

  private static String describeCalendar(CalendarSummary calendar) {
    return "Calendar %s has %d sessions from %s to %s"
        .formatted(
            calendar.name(), calendar.sessionCount(), calendar.firstOpen(), calendar.lastClose());
  }

  abstract static class Upload extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name that flows use.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "A CSV with the columns open,close.")
    private Path file;

    void uploadSessions(
        Endpoint<CalendarApi.CalendarName, CalendarSummary> endpoint,
        @Nullable String timezone,
        boolean hasHolidays)
        throws IOException {
      try (InputStream input = Files.newInputStream(file)) {
        printStatus(
            describeCalendar(
                createClient()
                    .getConnection()
                    .upload(
                        endpoint,
                        CalendarApi.CalendarName.of(name)
                            .withTimezone(timezone)
                            .withHolidays(hasHolidays),
                        input.readNBytes(CalendarApi.MAX_FILE_BYTES + 1))));
      }
    }
  }

  @Command(description = "Add a calendar.")
  public static final class Add extends Upload {
    @Option(
        names = "--timezone",
        paramLabel = "ZONE",
        description = "The exchange's time zone, in which --session-close dates the sessions.")
    private @Nullable String timezone;

    @Override
    protected void execute() throws IOException {
      uploadSessions(CalendarApi.ADD_CALENDAR, timezone, false);
    }
  }

  @Command(
      description =
          "Extend or correct a calendar. The file's sessions replace those from its first open to its last close.")
  public static final class Update extends Upload {
    @Option(
        names = "--holidays",
        description =
            "The past dates that the file lacks were scheduled holidays, and no unplanned closures.")
    private boolean hasHolidays;

    @Override
    protected void execute() throws IOException {
      uploadSessions(CalendarApi.UPDATE_CALENDAR, null, hasHolidays);
    }
  }

  @Command(description = "Record an unscheduled closure or early close.")
  public static final class Close extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name that flows use.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "WHEN",
        description =
            "A date, whose sessions are removed, or the time at which a session closes early, such as 2027-03-05T13:00-05:00.")
    private String when;

    @Override
    protected void execute() {
      var request =
          when.matches("[0-9-]+")
              ? new CalendarApi.CloseRequest(name, when, null)
              : new CalendarApi.CloseRequest(name, null, Times.toInstant(Times.parse(when)));
      printStatus(describeCalendar(callEndpoint(CalendarApi.CLOSE_SESSION, request)));
    }
  }

  @Command(description = "List the calendars.")
  public static final class ListCalendars extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<CalendarSummary> calendars =
          callEndpoint(CalendarApi.LIST_CALENDARS, new Empty()).calendars();
      var table = new TextTable("NAME", "SESSIONS", "FIRST OPEN", "LAST CLOSE");
      for (CalendarSummary calendar : calendars) {
        table.addRow(
            calendar.name(), calendar.sessionCount(), calendar.firstOpen(), calendar.lastClose());
      }
      printLine(json.formatOutput(calendars, table));
    }
  }
}
