package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Uses plain HTTP, and holds the server's responses and the manual to the OpenAPI description. */
@Timeout(120)
class HttpApiIT {
  @AutoClose private static TestCluster cluster;
  private static JsonNode document;
  private static String runId;
  private static String snapshotId;

  @BeforeAll
  static void runFlow() {
    cluster = ApiCluster.createSmallCluster().start();
    snapshotId = ApiCluster.importTicks(cluster);
    document = Codec.getJsonMapper().readTree(sendRequest("GET", "/v1/openapi.json", "").body());
    JsonNode run =
        callOperation(
            "POST",
            "/v1/runs",
            Codec.toJson(Map.of("flow", Map.of("text", ApiCluster.FLOW), "wait_millis", 30_000)),
            200);
    assertThat(run.get("state").asString()).isEqualTo("succeeded");
    runId = run.get("run_id").asString();
  }

  private static HttpResponse<String> sendRequest(String method, String template, String body) {
    String target =
        template
            .replaceAll("\\{(run_id|source)}", String.valueOf(runId))
            .replace("{snapshot_id}", snapshotId)
            .replace("{dataset}", "ticks")
            .replace("{owner}", "admin")
            .replace("{name}", "totals");
    return ApiCluster.sendRequest(
        cluster, ApiCluster.readConfig(cluster).token(), method, target, body);
  }

  private static JsonNode callOperation(
      String method, String template, String body, int expectedStatus) {
    JsonNode operation =
        document
            .get("paths")
            .get(template.replaceAll("\\?.*", ""))
            .get(method.toLowerCase(Locale.ROOT));
    String schemaPointer = "/content/application~1json/schema";
    if (!body.isEmpty()) {
      assertMatchesSchema(
          Codec.getJsonMapper().readTree(body),
          operation.at("/requestBody" + schemaPointer),
          "request");
    }
    HttpResponse<String> response = sendRequest(method, template, body);
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    JsonNode json = Codec.getJsonMapper().readTree(response.body());
    assertMatchesSchema(
        json,
        operation.at("/responses/" + (expectedStatus == 200 ? "200" : "default") + schemaPointer),
        "response");
    return json;
  }

  /** Stricter than JSON Schema: a property that the description lacks is a mismatch. */
  private static void assertMatchesSchema(JsonNode value, JsonNode schema, String location) {
    assertThat(schema.isMissingNode()).as("%s is undescribed", location).isFalse();
    if (schema.has("$ref")) {
      assertMatchesSchema(value, document.at(schema.get("$ref").asString().substring(1)), location);
    } else if (schema.has("anyOf") && !value.isNull()) {
      assertMatchesSchema(value, schema.at("/anyOf/0"), location);
    } else if (schema.has("type")) {
      String type =
          value.isIntegralNumber()
              ? "integer"
              : value.getNodeType().name().toLowerCase(Locale.ROOT);
      assertThat(type).as(location).isEqualTo(schema.get("type").asString());
      schema
          .optional("enum")
          .ifPresent(constants -> assertThat(constants).as(location).contains(value));
      schema
          .path("required")
          .forEach(
              name -> assertThat(value.propertyNames()).as(location).contains(name.asString()));
      value.forEachEntry((name, property) ->
          assertMatchesSchema(
              property,
              schema.optional("additionalProperties").orElse(schema.path("properties").path(name)),
              location + "." + name));
      schema
          .optional("items")
          .ifPresent(
              items -> value.forEach(item -> assertMatchesSchema(item, items, location + "[]")));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | GET | /v1/cluster | ''
          200 | GET | /v1/health/live | ''
          200 | GET | /v1/datasets | ''
          200 | GET | /v1/snapshots/{snapshot_id} | ''
          200 | POST | /v1/snapshots | {"datasets": ["ticks"], "frontier": "2024-01-03"}
          200 | GET | /v1/calendars | ''
          200 | GET | /v1/flows | ''
          200 | GET | /v1/flows/{owner}/{name} | ''
          400 | POST | /v1/flows/check | {"flow": {"text": "output"}}
          200 | GET | /v1/runs?state=succeeded | ''
          400 | GET | /v1/runs?limit=0 | ''
          200 | GET | /v1/runs/{run_id}/flow | ''
          200 | GET | /v1/runs/{run_id}/attempts | ''
          200 | GET | /v1/runs/{run_id}/critical-path | ''
          200 | GET | /v1/runs/{run_id}/interruption | ''
          200 | POST | /v1/runs/{run_id}/cancel | ''
          200 | POST | /v1/runs/{run_id}/verify | {"from": "2024-01-02"}
          200 | GET | /v1/results/{source}/explain?window_end=2024-01-02T00:03:00Z&key=A | ''
          200 | GET | /v1/results/{source}/drift | ''
          200 | GET | /v1/users | ''
          200 | POST | /v1/users | {"name": "alice", "roles": ["reader"], "quota": {"max_active_runs": 1}}
          404 | GET | /v1/users/{name} | ''
          """)
  void respondsAsDescribed(int expectedStatus, String method, String template, String body) {
    callOperation(method, template, body, expectedStatus);
  }

  @Test
  void servesAndDocumentsEveryDescribedOperation() throws IOException {
    String manual =
        Files.readString(Path.of(System.getProperty("fenceline.root"), "docs", "http.md"));
    var rows = new ArrayList<String>();

    document
        .get("paths")
        .forEachEntry((path, methods) ->
            methods.forEachEntry((name, operation) -> {
              String method = name.toUpperCase(Locale.ROOT);
              assertThat(sendRequest(method, path.replaceAll("[{}]", "") + "?unknown=1", "").body())
                  .contains(
                      path.contains("{credential}")
                          ? "UNAUTHENTICATED"
                          : "Unknown field 'unknown'");
              rows.add(
                  "| `%s %s` | %s | %s |"
                      .formatted(
                          method,
                          path,
                          operation.get("x-permission").asString(),
                          operation.get("summary").asString()));
            }));

    assertThat(manual.lines().filter(line -> line.matches("\\| `[A-Z]+ /v1/.*")))
        .containsExactlyInAnyOrderElementsOf(rows);
    assertThat(document.findValuesAsString("$ref"))
        .isNotEmpty()
        .noneMatch(reference -> document.at(reference.substring(1)).isMissingNode());
  }

  @Test
  void streamsASubscriptionAsJsonLines() {
    List<JsonNode> events =
        sendRequest(
                "GET",
                "/v1/results/{source}/subscription?after=2024-01-02T00:01:00Z&to=2024-01-02T00:02:00Z",
                "")
            .body()
            .lines()
            .map(Codec.getJsonMapper()::readTree)
            .toList();

    assertThat(events).flatMap(JsonNode::propertyNames).containsExactly("start", "window", "end");
    assertThat(events.get(1).at("/window/keys")).hasToString("[\"A\",\"B\"]");
    assertThat(events.get(1).at("/window/values"))
        .hasToString("{\"close\":[11.0,null],\"total\":[21.0,20.0]}");
  }

  @Test
  void exportsMetricsInThePrometheusFormat() {
    String metrics = sendRequest("GET", "/v1/metrics", "").body();

    assertThat(metrics.lines())
        .doesNotHaveDuplicates()
        .allMatch(line ->
            line.matches(
                "# TYPE \\w+ (counter|gauge|histogram)|\\w+(\\{(\\w+=\"[^\"]*\",?)+})? -?[0-9.E-]+"))
        .contains(
            "fenceline_node_up{node=\"worker-1\",role=\"worker\"} 1.0",
            "fenceline_published_windows_total 5.0",
            "# TYPE fenceline_commit_seconds histogram");
  }

  @Test
  void isAliveButNotReadyWithoutAStore() {
    NodeProcess store = cluster.listNodes(NodeRole.STORE).getFirst();
    awaitReadinessStatus(200);

    store.kill();

    awaitReadinessStatus(503);
    assertThat(sendRequest("GET", "/v1/health/live", "").statusCode()).isEqualTo(200);
    assertThat(
            cluster.runCli("cluster", "status", "--json").requireJson().findValuesAsString("state"))
        .containsExactly("up", "down", "up", "up");
    cluster.startNode(store);
    awaitReadinessStatus(200);
  }

  @Test
  void drainedGatewayIsNotReady() {
    cluster.runCli("cluster", "drain", "gateway-1").requireOutput();
    try {
      await()
          .atMost(Duration.ofSeconds(30))
          .until(() -> sendRequest("GET", "/v1/health/ready", "").statusCode() == 503);
    } finally {
      cluster.runCli("cluster", "add", "gateway-1").requireOutput();
    }
    awaitReadinessStatus(200);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"text\": \"# \\ud800\\ninput ticks\\nbar 1m\\noutput x = last(ticks.price)\"",
        "\"file_name\": \"\\udc00\", \"text\": \"input ticks\\nbar 1m\\noutput x = last(ticks.price)\"",
        "\"includes\": {\"\\ud800\": \"\"}, \"text\": \"input ticks\\nbar 1m\\noutput x = last(ticks.price)\""
      })
  void refusesALoneSurrogate(String flowFields) {
    HttpResponse<String> response =
        sendRequest("POST", "/v1/runs", "{\"flow\": {" + flowFields + "}}");

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("surrogate");
  }

  private static void awaitReadinessStatus(int expectedStatus) {
    while (sendRequest("GET", "/v1/health/ready", "").statusCode() != expectedStatus) {
      Futures.sleep(Duration.ofMillis(100));
    }
  }
}
