package io.fenceline.testing.faults.load;

import static io.fenceline.testing.faults.load.JsonFields.getLong;
import static io.fenceline.testing.faults.load.JsonFields.getText;
import static io.fenceline.testing.faults.load.JsonFields.getTime;

import io.fenceline.core.Times;
import io.fenceline.testing.faults.history.Event.Export;
import io.fenceline.testing.faults.history.Event.Import;
import io.fenceline.testing.faults.history.Event.Seal;
import io.fenceline.testing.faults.history.FlowSpec;
import io.fenceline.testing.faults.history.HistoryWriter;
import io.fenceline.testing.faults.history.Version;
import io.fenceline.testing.faults.load.HttpApi.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Records the imports, seals and exports of one dataset. Thread-safe. */
record DatasetClient(HttpApi api, HistoryWriter history, String name) {
  private static final long IMPORT_ROW_INTERVAL_NANOS = 100 * Times.MILLISECOND;

  /** Makes every second import so large that the gateway writes it to its disk. */
  private static final int PADDING_BYTE_COUNT = 9 << 20;

  /** An import, and whether a copy of its request can still be in transit. */
  record ImportResult(List<Version> versions, boolean wasRepeated) {}

  /** Imports versions that became known in (startTime, endTime]. */
  ImportResult importPeriod(VersionGenerator generator, long startTime, long endTime) {
    List<Version> versions = new ArrayList<>();
    for (long time = startTime; time < endTime; time += IMPORT_ROW_INTERVAL_NANOS) {
      versions.add(generator.createVersion(time + IMPORT_ROW_INTERVAL_NANOS));
    }
    String text = VersionGenerator.formatCsv(versions);
    if (startTime / Times.MINUTE % 2 == 1) {
      text = text.replace("\n", " ".repeat(PADDING_BYTE_COUNT / versions.size()) + "\n");
    }
    Response response = api.upload(getPath("import"), text);
    response.requireBody();
    history.writeEvent(new Import(response.span(), name, versions));
    return new ImportResult(versions, response.wasRepeated());
  }

  Seal sealSnapshot() {
    return recordSeal(api.post("snapshots", Map.of("datasets", List.of(FlowSpec.getName(name)))));
  }

  Seal recordSeal(Response response) {
    JsonNode snapshot = response.parseJson();
    JsonNode dataset = snapshot.required("datasets").required(0);
    return history.writeEvent(
        new Seal(
            response.span(),
            name,
            getText(snapshot, "snapshot_id"),
            getTime(dataset, "frontier"),
            getLong(dataset, "row_count")));
  }

  /** A refusal is allowed, because a background compaction may hold the lease. */
  void requestCompaction() {
    api.post(getPath("compact"), Map.of());
  }

  void exportVersions() {
    exportSnapshot(sealSnapshot());
  }

  void exportSnapshot(Seal snapshot) {
    Response response =
        api.get(getPath("export?format=jsonl&snapshot_id=" + snapshot.snapshotId()));
    history.writeEvent(
        new Export(name, response.parseJsonLines().map(DatasetClient::parseVersion).toList()));
  }

  String getPath(String suffix) {
    return "datasets/" + FlowSpec.getName(name) + "/" + suffix;
  }

  private static Version parseVersion(JsonNode row) {
    boolean deleted = row.required("deleted").asBoolean();
    return new Version(
        getText(row, "symbol"),
        getTime(row, "event_time"),
        getLong(row, "record_id"),
        getTime(row, "known_time"),
        deleted,
        deleted ? 0 : getLong(row, "value"));
  }
}
