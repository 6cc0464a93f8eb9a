package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.flows.CalendarApi;
import io.fenceline.client.http.Empty;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.results.SubscriptionEvent;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.Codec;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.testing.cluster.TestCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calendars that change under published windows, caches and running streams. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CalendarChangeIT {
  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).gateways(2).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
  }

  private static Run runThrough(String text, String date) {
    return client.runFlow(
        RunRequest.builder(text).setTo(Instant.parse(date + "T23:00:00Z")).build());
  }

  @Test
  void closureKeepsIdsAndPublishedWindowsAndRefusesTheirPast() {
    pipelines.importDays("days", 1, 20);
    String text =
        """
        flow daily
        input days
        calendar XNYS
        bar 1d
        output x = ts_sum(sum(days.price), 2)
        output left = sessions_left_in_month()
        """;
    Run first = runThrough(text, "2024-01-04");

    assertThat(cluster.runCli("calendar", "close", "XNYS", "2024-01-04").stderr())
        .contains("through 2024-01-04T21:00:00Z");
    cluster.runCli("calendar", "close", "XNYS", "2024-01-05").requireOutput();
    cluster.runCli("calendar", "close", "XNYS", "2024-01-05").requireOutput();
    assertThat(cluster.runCli("calendar", "close", "XNYS", "2024-01-06").stderr())
        .contains("has no session");
    cluster.runCli("calendar", "close", "XNYS-2000", "2024-01-09T13:00-05:00").requireOutput();
    Run second = runThrough(text, "2024-01-09");

    assertThat(second.flowId()).isEqualTo(first.flowId());
    assertThat(second.computedWindowCount()).isEqualTo(2);
    assertThat(second.publishedThrough()).isEqualTo("2024-01-09T18:00:00Z");
    assertThat(pipelines.readRows("daily@1"))
        .containsExactly("A,6.0,19.0", "A,7.0,18.0", "A,30.0,16.0", "A,35.0,15.0");
    cluster.runCli("results", "verify", first.runId()).requireOutput();
    cluster.runCli("results", "verify", second.runId()).requireOutput();
    assertThat(
            pipelines.readRows(
                runThrough(text.replace("XNYS", "\"XNYS-2000\""), "2024-01-09").runId()))
        .endsWith("A,30.0,16.0", "A,35.0,15.0");
  }

  private static byte[] formatSessions(Instant start, int sessionCount, int seconds) {
    return IntStream.range(0, sessionCount)
        .mapToObj(index ->
            start.plusSeconds((long) index * seconds)
                + ","
                + start.plusSeconds((index + 1L) * seconds))
        .collect(joining("\n", "open,close\n", "\n"))
        .getBytes(UTF_8);
  }

  @Test
  void onSealRunContinuesOnAnExtension() {
    pipelines.importDays("later", 1, 6);
    Instant start = Instant.parse("2024-01-01T00:00:00Z");
    client.addCalendar("SHORT", formatSessions(start, 2, 86_400));
    Run run =
        client.runFlow(
            RunRequest.builder(
                    "input later\ncalendar SHORT\nbar 1d\ndelay 1d\noutput x = last(later.price)")
                .setOnSeal(true)
                .build());
    waitUntil(() -> client.getRun(run.runId()).windowCount() == 2);

    assertThat(client.updateCalendar("SHORT", formatSessions(start, 4, 86_400)).sessionCount())
        .isEqualTo(4);

    waitUntil(() -> client.getRun(run.runId()).checkNotFailed().windowCount() == 4);
    assertThat(pipelines.readRows(run.runId())).containsExactly("A,2.0", "A,3.0", "A,4.0", "A,5.0");
    assertThatThrownBy(() -> client.addCalendar("COPY", formatSessions(start, 2, 86_400)))
        .hasMessageContaining("has changed since");
    client.cancelRun(run.runId());
  }

  @Test
  void firstRunDoesNotKnowALaterClosure() {
    pipelines.importDays("unrun", 1, 3);
    client.addCalendar("unrun", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 37, 86_400));
    cluster.runCli("calendar", "close", "unrun", "2024-01-20").requireOutput();

    Run run =
        client.runFlow(
            RunRequest.builder(
                    "input unrun\ncalendar unrun\nbar 1d\noutput x = 0 * last(unrun.price) + sessions_left_in_month()")
                .build());

    assertThat(pipelines.readRows(run.runId())).startsWith("A,30.0");
  }

  @Test
  void changesShareOneScanOfTheRuns() {
    pipelines.importDays("scanned", 1, 3);
    client.addCalendar(
        "scanned", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 38, 86_400));
    client.runFlow(
        RunRequest.builder(
                "input scanned\ncalendar scanned\nbar 1d\noutput x = last(scanned.price)")
            .build());
    var catalog = new CatalogClient(cluster.getContext());

    cluster.runCli("calendar", "close", "scanned", "2024-01-20").requireOutput();
    long version = catalog.findEntry("calendar-usage", "runs").orElseThrow().version();
    cluster.runCli("calendar", "close", "scanned", "2024-01-21").requireOutput();

    assertThat(catalog.findEntry("calendar-usage", "runs").orElseThrow().version())
        .isEqualTo(version);
  }

  @Test
  void closureCannotMoveTheStartOfAWaitingRun() {
    pipelines.importDays("waiting", 1, 3);
    client.addCalendar("TEN", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 10, 86_400));
    Run run =
        client.runFlow(
            RunRequest.builder(
                    "input waiting\ncalendar TEN\nbar 1d\noutput x = last(waiting.price)")
                .setOnSeal(true)
                .setFrom(Instant.parse("2024-01-07T00:00:00Z"))
                .build());

    assertThat(cluster.runCli("calendar", "close", "TEN", "2024-01-05").stderr())
        .contains("would move the start of run " + run.runId());
    cluster.runCli("calendar", "close", "TEN", "2024-01-06T12:00Z").requireOutput();
    cluster.runCli("calendar", "close", "TEN", "2024-01-07").requireOutput();
    client.cancelRun(run.runId());
    cluster.runCli("calendar", "close", "TEN", "2024-01-05").requireOutput();
  }

  private static Run submitOnSeal(String name, String from) {
    String text = "input %1$s\ncalendar %1$s\nbar 1d\noutput x = last(%1$s.price)".formatted(name);
    return client.runFlow(
        RunRequest.builder(text).setOnSeal(true).setFrom(Instant.parse(from)).build());
  }

  @Test
  void addedSessionCannotMoveTheStartOfAWaitingRun() {
    pipelines.importDays("added", 1, 3);
    byte[] sessions = formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 11, 86_400);
    client.addCalendar("added", sessions);
    cluster.runCli("calendar", "close", "added", "2024-01-06").requireOutput();
    Run run = submitOnSeal("added", "2024-01-07T00:00:00Z");

    assertThatThrownBy(() -> client.updateCalendar("added", sessions))
        .hasMessageContaining("would move the start of run " + run.runId());
    client.cancelRun(run.runId());
  }

  @Test
  void closureAndSimultaneousSubmissionDoNotBothSucceed() {
    pipelines.importDays("raced", 1, 3);
    Instant start = Instant.parse("2024-01-01T00:00:00Z");
    client.addCalendar("raced", formatSessions(start, 40, 86_400));
    GateClient gate = new GateClient(cluster.getContext());
    Instant from = Instant.parse("2024-02-05T00:00:00Z");
    for (int day = 10; day < 22; day++) {
      String date = "2024-01-" + day;
      var closure =
          CompletableFuture.runAsync(
              () -> cluster.runCli("calendar", "close", "raced", date), Thread::startVirtualThread);
      // The offset differs in each round, so that some submissions overlap the closure.
      Futures.sleep(Duration.ofMillis(2L * (day - 10)));
      Run run;
      try {
        run = submitOnSeal("raced", from.toString());
      } catch (FencelineException e) {
        assertThat(e).hasMessageContaining("has moved the start");
        continue;
      } finally {
        closure.join();
      }
      // The sessions that end by `from` have the windows before the run's first.
      long laterSessionCount = 5;
      assertThat(gate.getRun(RunId.parse(run.runId())).windows().start())
          .isEqualTo(countSessions("raced") - laterSessionCount);
      client.cancelRun(run.runId());
    }
  }

  private static int countSessions(String name) {
    return client.getConnection().call(CalendarApi.LIST_CALENDARS, new Empty()).calendars().stream()
        .filter(calendar -> calendar.name().equals(name))
        .findFirst()
        .orElseThrow()
        .sessionCount();
  }

  @Test
  void refusesARetryAfterAClosureHasMovedTheStart() {
    pipelines.importDays("retried", 1, 3);
    client.addCalendar(
        "retried", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 12, 86_400));
    Run run = submitOnSeal("retried", "2024-01-07T00:00:00Z");
    client.cancelRun(run.runId());
    cluster.runCli("calendar", "close", "retried", "2024-01-09").requireOutput();
    cluster.runCli("runs", "retry", run.runId()).requireOutput();
    client.cancelRun(run.runId());
    cluster.runCli("calendar", "close", "retried", "2024-01-05").requireOutput();

    assertThat(cluster.runCli("runs", "retry", run.runId()).stderr())
        .contains("has moved the start");
  }

  @Test
  void subscriptionKeepsAPastBoundAfterAClosure() {
    pipelines.importDays("followed", 1, 3);
    client.addCalendar(
        "followed", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 13, 86_400));
    Run run = submitOnSeal("followed", "2024-01-01T00:00:00Z");
    waitUntil(() -> client.getRun(run.runId()).windowCount() > 0);

    try (var subscription =
        client.subscribeResults(run.runId(), Instant.parse("2024-01-07T00:00:00Z"))) {
      cluster.runCli("calendar", "close", "followed", "2024-01-05").requireOutput();
      pipelines.importDays("followed", 4, 12);

      assertThat(subscription.next().windowEnd()).isEqualTo("2024-01-08T00:00:00Z");
    }
    client.cancelRun(run.runId());
  }

  @Test
  void resumeTimePrecedesAFirstWindowThatClosesEarly() throws IOException {
    pipelines.importDays("early", 1, 1);
    client.addCalendar("EARLY", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 5, 86_400));
    Run run =
        client.submitRun(
            RunRequest.builder(
                    "input early\ncalendar EARLY\nbar 1d\noutput x = latest(early.price, 9d)")
                .setOnSeal(true)
                .setFrom(Instant.parse("2024-01-03T00:00:00Z"))
                .build());
    Instant after = readResumeTime(run.runId());

    cluster.runCli("calendar", "close", "EARLY", "2024-01-03T12:00Z").requireOutput();
    pipelines.importDays("early", 2, 6);

    try (Subscription resumed = client.subscribeResults(run.runId(), after)) {
      assertThat(resumed.next().windowEnd()).isEqualTo("2024-01-03T12:00:00Z");
    }
    client.cancelRun(run.runId());
  }

  @Test
  void readerEndsWithItsUpstreamCalendar() {
    pipelines.importDays("ended", 1, 20);
    Instant start = Instant.parse("2024-01-01T00:00:00Z");
    client.addCalendar("ended", formatSessions(start, 3, 86_400));
    pipelines.runFlow(
        "flow ended\ninput ended\ncalendar ended\nbar 1d\noutput x = last(ended.price)");
    String reader = "input \"ended@1\" as up\nbar 1d\ndelay 1h\noutput x = latest(up.x, 90d)";

    assertThat(pipelines.readRows(pipelines.runFlow(reader).runId()))
        .containsExactly("A,2.0", "A,3.0", "A,4.0");
    client.updateCalendar("ended", formatSessions(start, 4, 86_400));
    assertThat(pipelines.readRows(pipelines.runFlow(reader).runId())).endsWith("A,4.0", "A,5.0");
  }

  @Test
  void streamEndsWithItsUpstreamCalendarAndContinuesOnAnExtension() {
    sendFeedRow("expired");
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(200);
    Instant lastClose = start.plusSeconds(140);
    client.addCalendar("expired", formatSessions(start, 2, 70));
    Run upstream =
        pipelines.startStream(
            "flow expired\ninput expired\ncalendar expired\nbar 1s\ndelay 0s\noutput x = latest(expired.price, 1h)",
            start.plusSeconds(100));
    waitUntil(() -> client.getRun(upstream.runId()).state() == Run.State.FAILED);

    String readerId =
        pipelines
            .startStream(
                "input \"expired@1\" as up\nbar 1s\ndelay 0s\noutput x = latest(up.x, 5s)",
                start.plusSeconds(120))
            .runId();
    waitUntil(() ->
        client.getRun(readerId).state() == Run.State.FAILED
            || hasPublishedAfter(readerId, lastClose));

    assertThat(hasPublishedAfter(readerId, lastClose)).isFalse();
    client.updateCalendar("expired", formatSessions(start, 20, 70));
    cluster.runCli("runs", "retry", readerId).requireOutput();
    waitUntil(() -> hasPublishedAfter(readerId, lastClose));
    client.stopStream(readerId);
  }

  @Test
  void streamWaitsForAnExtensionUntilItsUpstreamCalendarEnds() {
    sendFeedRow("ending");
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(200);
    client.addCalendar("ending", formatSessions(start, 1, 3600));
    Run upstream =
        pipelines.startStream(
            "flow ending\ninput ending\ncalendar ending\nbar 1s\ndelay 0s\noutput x = latest(ending.price, 1h)",
            start);
    // The reader's first window is due, and its second ends after the upstream calendar.
    String sessions =
        "open,close\n%1$s,%2$s\n%2$s,%3$s\n"
            .formatted(start, start.plusSeconds(100), start.plusSeconds(7200));
    client.addCalendar("longer", sessions.getBytes(UTF_8));
    String readerId =
        pipelines
            .startStream(
                "input \"ending@1\" as up\ncalendar longer\nbar 1d\ndelay 0s\noutput x = latest(up.x, 5s)",
                start)
            .runId();
    waitUntil(() -> hasPublishedAfter(readerId, start));

    Instant laterTime = Instant.now().plusSeconds(3);
    waitUntil(() -> hasPublishedAfter(upstream.runId(), laterTime));

    assertThat(client.getRun(readerId).state()).isEqualTo(Run.State.RUNNING);
    client.stopStream(readerId);
    client.stopStream(upstream.runId());
  }

  @Test
  void streamsKeepTheirVersionThroughTheFixedTimeAndTheirBytesAfterIt() throws IOException {
    sendFeedRow("frequent");
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(30);
    client.addCalendar("frequent", formatSessions(start, 200, 7));
    String header = "calendar frequent\nbar 1s\ndelay 0s\n";
    String upstreamId =
        pipelines
            .startStream(
                """
                flow frequent
                input frequent
                %sstart %s
                state total = coalesce(prior(total), 0) + coalesce(latest(frequent.price, 1h), 1)
                output total = total
                """
                    .formatted(header, start),
                start)
            .runId();
    String readerId =
        pipelines
            .startStream(
                "input \"frequent@1\" as up\n" + header + "output x = ts_sum(last(up.total), 3)",
                start.plusSeconds(10))
            .runId();
    Instant currentTime = Instant.now();
    waitUntil(() -> hasPublishedAfter(readerId, currentTime));
    // Each second from the start has one window, and the first has the index 0.
    long fixedWindowCount =
        Duration.between(start, client.getRun(upstreamId).publishedThrough()).toSeconds() + 4;
    long[] opens =
        LongStream.range(0, 200)
            .map(index -> Times.toNanos(start.plusSeconds(7 * index)))
            .toArray();
    long[] closes = LongStream.of(opens).map(open -> open + 7 * Times.SECOND).toArray();
    new CalendarClient(new CatalogClient(cluster.getContext()))
        .fixSessions(
            Map.of(new Calendar(opens, closes).getId(), List.of()),
            Times.toNanos(start.plusSeconds(fixedWindowCount)));

    for (int sessionCount = 201; sessionCount <= 203; sessionCount++) {
      client.updateCalendar("frequent", formatSessions(start, sessionCount, 7));
    }
    Instant laterTime = Instant.now().plusSeconds(12);
    waitUntil(() -> hasPublishedAfter(readerId, laterTime));

    for (String runId : List.of(readerId, upstreamId)) {
      client.stopStream(runId);
      // An attempt that starts after a move has the newest version without a reload.
      assertThat(listReloadedWindows(runId))
          .hasSizeGreaterThanOrEqualTo(client.listAttempts(runId).size() == 1 ? 1 : 0)
          .allMatch(window -> window >= fixedWindowCount);
      cluster.runCli("results", "verify", runId).requireOutput();
    }
  }

  private static List<Long> listReloadedWindows(String runId) throws IOException {
    var pattern = Pattern.compile(runId + " continues on its changed calendar at window (\\d+)");
    List<Long> windows = new ArrayList<>();
    for (NodeProcess worker : cluster.listNodes(NodeRole.WORKER)) {
      pattern
          .matcher(Files.readString(worker.getLogFile()))
          .results()
          .forEach(match -> windows.add(Long.parseLong(match.group(1))));
    }
    return windows;
  }

  private static void sendFeedRow(String dataset) {
    String feed = "symbol,event_time,price\nA,%s,3\n".formatted(Instant.now());
    cluster
        .runCli(
            "feed",
            "send",
            dataset,
            cluster.writeFile(dataset + ".csv", feed),
            "--repeats",
            "records")
        .requireOutput();
  }

  private static boolean hasPublishedAfter(String runId, Instant time) {
    Instant publishedThrough = client.getRun(runId).publishedThrough();
    return publishedThrough != null && publishedThrough.isAfter(time);
  }

  @Test
  void refusesARetryAfterAClosureHasMovedTheDefaultStart() {
    client.addCalendar(
        "defaulted", formatSessions(Instant.parse("2024-01-01T00:00:00Z"), 14, 86_400));
    pipelines.importRows("defaulted", List.of("A,2024-01-07T12:00Z,2024-01-07T12:00Z,1"));
    cluster.runCli("snapshot", "seal", "defaulted").requireOutput();
    String text = "input defaulted\ncalendar defaulted\nbar 1d\noutput x = last(defaulted.price)";
    String runId = client.runFlow(RunRequest.builder(text).setOnSeal(true).build()).runId();
    client.cancelRun(runId);
    cluster.runCli("runs", "retry", runId).requireOutput();
    client.cancelRun(runId);

    cluster.runCli("calendar", "close", "defaulted", "2024-01-05").requireOutput();

    assertThat(cluster.runCli("runs", "retry", runId).stderr()).contains("has moved the start");
  }

  @Test
  void readerOfLongWindowsFixesNoFutureSession() {
    Instant today = Instant.now().truncatedTo(ChronoUnit.DAYS);
    long epochDay = Duration.between(Instant.EPOCH, today).toDays();
    // The upstream flow's current bar has at least 10 more days.
    int barDayCount =
        IntStream.range(28, 60)
            .filter(count -> epochDay % count > 0 && epochDay % count < count - 10)
            .findFirst()
            .orElseThrow();
    Instant start = today.minus(Duration.ofDays(100));
    client.addCalendar("future", formatSessions(start, 200, 86_400));
    pipelines.importRows("future", List.of("A,%1$s,%1$s,1".formatted(start.plusSeconds(1))));
    cluster.runCli("snapshot", "seal", "future", "--frontier", today).requireOutput();
    pipelines.runFlow(
        "flow monthly\ninput future\nbar %dd\noutput x = last(future.price)"
            .formatted(barDayCount));

    Run run =
        pipelines.runFlow(
            "input \"monthly@1\" as up\ncalendar future\nbar 1d\noutput x = latest(up.x, 90d)");

    assertThat(run.publishedThrough()).isBetween(today, Instant.now());
    cluster
        .runCli("calendar", "close", "future", LocalDate.ofEpochDay(epochDay + 7))
        .requireOutput();
  }

  private static Instant readResumeTime(String runId) throws IOException {
    ClientConfig config = ClientConfig.read(cluster.getDirectory().getClientConfigFile());
    URLConnection connection =
        URI.create(config.gateways().getFirst() + "/v1/results/" + runId + "/subscription")
            .toURL()
            .openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + config.token());
    try (var events =
        new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))) {
      return Codec.fromJson(events.readLine(), SubscriptionEvent.class).start().after();
    }
  }

  /** The streams wait for a close tomorrow, which moves to the present and is followed by more. */
  @Test
  void runningChainFollowsAChange() {
    Instant start = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(61);
    cluster
        .runCli(
            "feed",
            "send",
            "trades",
            cluster.writeFile(
                "feed.csv", "symbol,event_time,price\nA,%s,3\n".formatted(Instant.now())),
            "--repeats",
            "records")
        .requireOutput();
    Instant open = start.plusSeconds(60);
    client.addCalendar(
        "LIVE",
        "open,close\n%s,%s\n%s,%s\n"
            .formatted(start, open, open, open.plusSeconds(36_000))
            .getBytes(UTF_8));
    Run upstream =
        pipelines.startStream(
            """
            flow total
            input trades
            calendar LIVE
            bar 1d
            start %s
            state total = coalesce(prior(total), 0) + latest(trades.price, 1d)
            output total = total
            """
                .formatted(open),
            open);

    Run follower =
        pipelines.startStream(
            "input \"total@1\" as up\ncalendar LIVE\nbar 1d\noutput x = -last(up.total)", open);
    waitUntil(() -> !client.listAttempts(follower.runId()).isEmpty());

    Instant close = Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(2);
    // The workers wake with the earlier calendar.
    List<NodeProcess> workers = cluster.listNodes(NodeRole.WORKER);
    workers.forEach(NodeProcess::pause);
    try {
      client.updateCalendar(
          "LIVE",
          "open,close\n%s,%s\n%s,%s\n%s,%s\n"
              .formatted(
                  open,
                  close,
                  close,
                  close.plusSeconds(1),
                  close.plusSeconds(1),
                  close.plusSeconds(36_000))
              .getBytes(UTF_8));
    } finally {
      workers.forEach(NodeProcess::resume);
    }

    waitUntil(() -> client.getRun(follower.runId()).checkNotFailed().windowCount() == 2);
    assertThat(client.readHashes(upstream.runId()).keySet())
        .containsExactly(close, close.plusSeconds(1));
    assertThat(pipelines.readRows(follower.runId())).containsExactly("A,-3.0", "A,-6.0");
    for (Run run : List.of(follower, upstream)) {
      client.stopStream(run.runId());
      cluster.runCli("results", "verify", run.runId()).requireOutput();
    }
  }
}
