package io.fenceline.cli.flows;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.flows.CalendarApi.CalendarSummary;
import io.fenceline.client.http.Empty;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code calendar} commands. */
public final class CalendarCommands {
  private CalendarCommands() {}

  @Command(description = "Add a calendar. A name's sessions never change.")
  public static final class Add extends ClientCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The name that flows use.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "A CSV with the columns open,close.")
    private Path file;

    @Override
    protected void execute() throws IOException {
      try (InputStream input = Files.newInputStream(file)) {
        CalendarSummary calendar =
            createClient()
                .getConnection()
                .upload(
                    CalendarApi.ADD_CALENDAR,
                    new CalendarApi.CalendarName(name),
                    input.readNBytes(CalendarApi.MAX_FILE_BYTES + 1));
        printStatus(
            "Calendar %s has %d sessions from %s to %s"
                .formatted(
                    name, calendar.sessionCount(), calendar.firstOpen(), calendar.lastClose()));
      }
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
