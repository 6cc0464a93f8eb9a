package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static io.fenceline.testing.api.ApiCluster.runCliAs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.ReservationRequest.AddReservation;
import io.fenceline.protocol.catalog.ReservationRequest.ListReservations;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class AccessControlIT {
  @AutoClose private static TestCluster cluster;
  private static Path flowFile;

  @BeforeAll
  static void startCluster() {
    cluster = ApiCluster.createSmallCluster().gateways(2).start();
    ApiCluster.importTicks(cluster);
    cluster.runCli("dataset", "open", "ticks").requireOutput();
    flowFile = cluster.writeFile("totals.flow", ApiCluster.FLOW);
  }

  @ParameterizedTest
  @CsvSource({
    "reader, READ",
    "analyst, READ RUN IMPORT",
    "producer, FEED IMPORT",
    "operator_author, UPLOAD_OPERATORS"
  })
  void refusesEveryOperationOutsideARole(String role, String permissions) {
    String token = ClientConfig.read(ApiCluster.addUser(cluster, "only-" + role, role)).token();
    List<String> granted = List.of((permissions + " PUBLIC AUTHENTICATED").split(" ", -1));

    listOperations()
        .forEach((operation, permission) -> {
          int status = getStatus(token, operation);
          if (operation.contains("{credential}")) {
            assertThat(status).as("%s accepts only its signature", operation).isEqualTo(401);
          } else {
            assertThat(status == 403)
                .as("%s is forbidden", operation)
                .isEqualTo(!granted.contains(permission));
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "not-a-token"})
  void servesOnlyHealthChecksWithoutAValidToken(String token) {
    assertThat(listOperations().keySet())
        .filteredOn(operation -> getStatus(token, operation) != 401)
        .containsExactlyInAnyOrder("GET /v1/health/live", "GET /v1/health/ready");
  }

  private static Map<String, String> listOperations() {
    String document =
        ApiCluster.sendRequest(
                cluster, ApiCluster.readConfig(cluster).token(), "GET", "/v1/openapi.json", "")
            .body();
    var permissions = new TreeMap<String, String>();
    Codec.getJsonMapper()
        .readTree(document)
        .get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((method, operation) ->
                permissions.put(
                    method.toUpperCase(Locale.ROOT) + " " + path,
                    operation.get("x-permission").asString())));
    return permissions;
  }

  /** An unknown field makes a permitted request fail before it has any effect. */
  private static int getStatus(String token, String operation) {
    String[] parts = operation.replaceAll("[{}]", "").split(" ", 2);
    return ApiCluster.sendRequest(cluster, token, parts[0], parts[1] + "?unknown=1", "")
        .statusCode();
  }

  @Test
  void letsOnlyTheOwnerOrAnAdminControlARun() {
    Path alice = ApiCluster.addUser(cluster, "alice", "analyst");
    Path bob = ApiCluster.addUser(cluster, "bob", "analyst");
    String runId = runCliAs(alice, "live", "start", flowFile).requireOutput();

    assertFailure(
        runCliAs(bob, "runs", "cancel", runId), 1, "PERMISSION_DENIED", "belongs to user alice");
    assertFailure(runCliAs(bob, "live", "stop", runId), 1, "PERMISSION_DENIED");
    runCliAs(alice, "runs", "cancel", runId).requireOutput();
    assertFailure(runCliAs(bob, "runs", "wait", runId), 1, "was cancelled");
    assertFailure(runCliAs(bob, "runs", "retry", runId), 1, "PERMISSION_DENIED");
    assertThat(
            runCliAs(alice, "runs", "retry", runId, "--json").requireJson().get("state").asString())
        .isEqualTo("running");
    assertThat(cluster.getClient().cancelRun(runId).state()).isEqualTo(Run.State.CANCELLED);
  }

  @Test
  void numbersEachOwnersVersionsOnceAcrossGateways() {
    Path carol = ApiCluster.addUser(cluster, "carol", "analyst");
    Path dave = ApiCluster.addUser(cluster, "dave", "analyst");

    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      IntStream.range(0, 20)
          .mapToObj(index ->
              executor.submit(() ->
                  runCliAs(carol, "run", flowFile, "--param", "n=" + (1 + index / 2))
                      .requireOutput()))
          .toList()
          .forEach(Futures::await);
    }
    runCliAs(dave, "run", flowFile, "--param", "n=99").requireOutput();

    JsonNode versions = runCliAs(dave, "flow", "versions", "carol:totals", "--json").requireJson();
    assertThat(versions.findValuesAsString("flow_id")).hasSize(10).doesNotHaveDuplicates();
    assertThat(runCliAs(dave, "flow", "versions", "totals", "--json").requireJson()).hasSize(1);
  }

  @Test
  void simultaneousSubmissionsGetExactlyTheQuota() throws IOException {
    Path config = ApiCluster.addUser(cluster, "quinn", "analyst", "--max-live-streams", "3");
    var client = new FencelineClient(ClientConfig.read(config));
    RunRequest.Builder request =
        RunRequest.builder(Files.readString(flowFile)).setMode(Run.Mode.LIVE);

    List<CompletableFuture<String>> outcomes =
        Stream.generate(request::build)
            .limit(16)
            .map(each ->
                CompletableFuture.supplyAsync(
                        () -> client.submitRun(each).runId(), Thread::startVirtualThread)
                    .exceptionally(Throwable::getMessage))
            .toList();

    List<String> runIds =
        outcomes.stream()
            .map(CompletableFuture::join)
            .filter(outcome -> !outcome.contains("max_live_streams=3"))
            .toList();
    runIds.forEach(client::stopStream);
    assertThat(runIds).hasSize(3);
    client.stopStream(client.submitRun(request.build()).runId());
  }

  @Test
  void countsTheReservationOfASweepForASingleBatchRun() {
    Path config = ApiCluster.addUser(cluster, "rhea", "analyst");
    var reservation =
        new Reservation(
            false, IntStream.range(0, 1_000).mapToObj(Integer::toString).toList(), List.of());
    var catalog = ClusterClients.create(cluster.getContext()).catalog();
    long version = catalog.call(new ListReservations("rhea")).version();
    catalog.call(new AddReservation("rhea", version, 1, VersionedRecords.encode(reservation)));

    assertFailure(runCliAs(config, "run", flowFile), 1, "max_active_runs=1000");
  }

  private record Reservation(boolean isLive, List<String> runIds, List<Object> outputs) {}

  @Test
  void simultaneousImportsStayWithinTheStoredByteQuota() {
    Path config = ApiCluster.addUser(cluster, "sam", "analyst", "--max-stored-bytes", "250000");
    String token = ClientConfig.read(config).token();
    String rows =
        IntStream.range(0, 10_000)
            .mapToObj(id -> "A,2024-01-02T00:00Z,%d,%s".formatted(id, Math.sin(id)))
            .collect(Collectors.joining("\n", "symbol,event_time,record_id,price\n", "\n"));

    List<Integer> statusCodes =
        IntStream.range(0, 8)
            .mapToObj("/v1/datasets/sam_%d/import?known_delay=0s"::formatted)
            .gather(
                Gatherers.mapConcurrent(
                    8,
                    target ->
                        ApiCluster.sendRequest(cluster, token, "POST", target, rows).statusCode()))
            .toList();

    assertThat(statusCodes).containsOnly(200, 429).filteredOn(code -> code == 200).hasSize(2);
  }

  @Test
  void unfinishedRunsCountTowardTheStoredByteQuota() {
    Path config = ApiCluster.addUser(cluster, "tess", "analyst", "--max-stored-bytes", "200000");
    String token = ClientConfig.read(config).token();
    String rows =
        IntStream.range(0, 10_000)
            .mapToObj(
                id -> "K%d,2024-01-%02dT00:00Z,%s".formatted(id / 25, id % 25 + 1, Math.sin(id)))
            .collect(Collectors.joining("\n", "symbol,event_time,price\n", "\n"));
    cluster
        .runCli("import", "panel", cluster.writeFile("panel.csv", rows), "--known-delay=0s")
        .requireOutput();
    cluster.runCli("snapshot", "seal", "panel").requireOutput();
    // A result has about 80,000 bytes. At speed=1, a replay publishes one window a day.
    String text = "flow signal\ninput panel\nbar 1d\noutput x = last(panel.price) * 1.";
    Function<Integer, HttpResponse<String>> submitReplay =
        index ->
            ApiCluster.sendRequest(
                cluster,
                token,
                "POST",
                "/v1/runs",
                Codec.toJson(
                    RunRequest.builder(text + index)
                        .setMode(Run.Mode.REPLAY)
                        .setSpeed(1.0)
                        .build()));

    List<String> runIds =
        IntStream.range(0, 8)
            .boxed()
            .gather(Gatherers.mapConcurrent(8, submitReplay))
            .filter(response -> !response.body().contains("max_stored_bytes=200000"))
            .map(response -> Codec.fromJson(response.body(), Run.class).runId())
            .toList();

    assertThat(runIds).hasSize(2);
    cluster
        .runCli("run", cluster.writeFile("signal.flow", text + 9), "--to=2024-01-02")
        .requireOutput();
    Path reader =
        cluster.writeFile(
            "mean.flow",
            "input \"admin:signal@1\" as s\nbar 1d\noutput y = ts_mean(last(s.x), 25)");
    assertFailure(
        runCliAs(config, "run", reader, "--from=2024-01-24"),
        1,
        "Cannot publish",
        "max_stored_bytes=200000");
    runIds.forEach(cluster.getClient()::cancelRun);
    // This reader's estimate and its input's exceed the quota together, but their results do not.
    Path filtered =
        cluster.writeFile(
            "top.flow",
            "input \"admin:signal@1\" as s\nbar 1d\noutput y = last(s.x)\noutput z = -y\nfilter cs_top(y, 1)");
    runCliAs(config, "run", filtered).requireOutput();
  }

  @Test
  void enforcesRunQuotas() {
    Path erin =
        ApiCluster.addUser(
            cluster, "erin", "analyst", "--max-live-streams", "1", "--max-active-runs", "3");
    runCliAs(erin, "live", "start", flowFile, "--param", "n=4").requireOutput();

    assertFailure(
        runCliAs(erin, "live", "start", flowFile, "--param", "n=5"),
        1,
        "QUOTA_EXCEEDED",
        "max_live_streams=1");
    assertFailure(runCliAs(erin, "run", flowFile, "--sweep", "n=1:3"), 1, "max_active_runs=3");
    assertThat(runCliAs(erin, "runs", "list", "--owner", "erin", "--json").requireJson())
        .hasSize(1);

    cluster.runCli("user", "update", "erin", "--max-active-runs", "4").requireOutput();
    cluster.runCli("user", "token", "erin", "--output", erin).requireOutput();
    assertThat(runCliAs(erin, "run", flowFile, "--sweep", "n=1:3").requireOutput().lines())
        .hasSize(3);
  }

  @Test
  void servesOtherUsersWhileOneUsersExportsAreStalled() throws InterruptedException {
    // About 25 MB as JSON lines, which exceeds the socket buffers.
    String rows =
        IntStream.range(0, 200_000)
            .mapToObj(id -> "A,2024-01-02T00:00:30Z,2024-01-02T00:00:31Z," + id + "\n")
            .collect(Collectors.joining("", "symbol,event_time,known_time,record_id\n", ""));
    cluster.runCli("import", "large", cluster.writeFile("large.csv", rows)).requireOutput();
    cluster.runCli("snapshot", "seal", "large").requireOutput();
    ClientConfig ivan = ClientConfig.read(ApiCluster.addUser(cluster, "ivan", "reader"));
    HttpRequest export =
        HttpRequest.newBuilder(
                URI.create(ivan.gateways().getFirst() + "/v1/datasets/large/export?format=jsonl"))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Authorization", "Bearer " + ivan.token())
            .build();
    var statusCodes = new LinkedBlockingQueue<Integer>();
    HttpClient stalledClient = HttpClient.newHttpClient();

    try {
      for (int index = 0; index < 8; index++) {
        var _ =
            stalledClient
                .sendAsync(export, HttpResponse.BodyHandlers.ofInputStream())
                .thenAccept(response -> statusCodes.add(response.statusCode()));
      }
      for (int index = 0; index < 3; index++) {
        assertThat(statusCodes.take()).isEqualTo(200);
      }

      String adminToken = ApiCluster.readConfig(cluster).token();
      assertThat(
              ApiCluster.sendRequest(cluster, adminToken, "GET", "/v1/datasets/ticks/export", "")
                  .body())
          .hasLineCount(6);
    } finally {
      stalledClient.shutdownNow();
    }
  }

  @Test
  void endsTheSubscriptionOfARemovedUser() {
    String runId = cluster.runCli("live", "start", flowFile, "--param", "n=6").requireOutput();
    var client =
        new FencelineClient(ClientConfig.read(ApiCluster.addUser(cluster, "frank", "reader")));

    try (Subscription subscription = client.subscribeResults(runId, null)) {
      cluster.runCli("user", "remove", "frank").requireOutput();

      assertThatThrownBy(() -> subscription.forEachRemaining(_ -> {}))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNAUTHENTICATED);
    }
    assertFailure(cluster.runCli("user", "remove", "frank"), 2, "NOT_FOUND");
  }

  @Test
  void replacesATokenUnderTheIdempotencyKeyThatAddedItsUser() {
    GatewayConnection connection = cluster.getClient().getConnection();
    var addition = new UserApi.AddUserRequest("heidi", List.of(UserRole.READER), null, "key");
    var replacement = new UserApi.ReplaceTokenRequest("heidi", "key");
    String oldToken = connection.call(UserApi.ADD_USER, addition).token();
    assertThat(connection.call(UserApi.ADD_USER, addition).token()).isEqualTo(oldToken);

    String newToken = connection.call(UserApi.REPLACE_TOKEN, replacement).token();

    assertThat(connection.call(UserApi.REPLACE_TOKEN, replacement).token()).isEqualTo(newToken);
    assertThat(getStatus(newToken, "GET /v1/whoami")).isNotEqualTo(401);
    assertThat(getStatus(oldToken, "GET /v1/whoami")).isEqualTo(401);
    assertThatThrownBy(() -> connection.call(UserApi.ADD_USER, addition))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.ALREADY_EXISTS);
  }

  @Test
  void neverRestoresARevokedToken() {
    GatewayConnection connection = cluster.getClient().getConnection();
    var addition = new UserApi.AddUserRequest("rita", List.of(UserRole.READER), null, "key");
    var oldReplacement = new UserApi.ReplaceTokenRequest("rita", "old");
    String firstToken = connection.call(UserApi.ADD_USER, addition).token();
    String revokedToken = connection.call(UserApi.REPLACE_TOKEN, oldReplacement).token();
    var newReplacement = new UserApi.ReplaceTokenRequest("rita", "new");
    String currentToken = connection.call(UserApi.REPLACE_TOKEN, newReplacement).token();

    assertThatThrownBy(() -> connection.call(UserApi.REPLACE_TOKEN, oldReplacement))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.ALREADY_EXISTS);
    assertThat(getStatus(currentToken, "GET /v1/whoami")).isNotEqualTo(401);
    assertThat(getStatus(revokedToken, "GET /v1/whoami")).isEqualTo(401);

    connection.call(UserApi.REMOVE_USER, new UserApi.UserName("rita"));
    assertThat(connection.call(UserApi.ADD_USER, addition).token()).isNotEqualTo(firstToken);
    assertThat(connection.call(UserApi.REPLACE_TOKEN, oldReplacement).token())
        .isNotEqualTo(revokedToken);
  }

  @Test
  void keepsTokensOutOfLogsAndReadableFiles() throws IOException {
    Path grace = ApiCluster.addUser(cluster, "grace", "reader");
    assertFailure(
        cluster.runCli("user", "token", "grace", "--output", grace.resolveSibling("absent/a.json")),
        2,
        "writable directory");
    runCliAs(grace, "runs", "list").requireOutput();

    assertFailure(cluster.runCli("user", "add", "grace", "--role", "admin"), 2, "ALREADY_EXISTS");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(grace)))
        .isEqualTo("rw-------");
    for (NodeProcess node : cluster.listNodes()) {
      assertThat(Files.readString(node.getLogFile()))
          .doesNotContain(ClientConfig.read(grace).token(), ApiCluster.readConfig(cluster).token());
    }
  }
}
