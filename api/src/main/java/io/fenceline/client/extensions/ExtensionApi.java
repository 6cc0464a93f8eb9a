package io.fenceline.client.extensions;

import io.fenceline.client.http.Empty;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Records;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that upload users' operator jars and models. */
public final class ExtensionApi {
  public static final Endpoint<PluginName, PluginSummary> ADD_PLUGIN =
      Endpoint.post(
              "/v1/plugins/{name}",
              Permission.UPLOAD_OPERATORS,
              "Verify a jar or Python file of operators, and add or replace it under a name",
              PluginName.class,
              PluginSummary.class)
          .withUpload();
  public static final Endpoint<Empty, PluginList> LIST_PLUGINS =
      Endpoint.get(
          "/v1/plugins", Permission.READ, "List the plug-ins", Empty.class, PluginList.class);
  public static final Endpoint<AddModelRequest, ModelVersion> ADD_MODEL =
      Endpoint.post(
              "/v1/models/{name}",
              Permission.IMPORT,
              "Add a model version from an XGBoost JSON, LightGBM text or ONNX file",
              AddModelRequest.class,
              ModelVersion.class)
          .withUpload();

  public record PluginName(String name) {}

  /** {@code pluginId} is the hash of the jar, and {@code operators} holds signatures. */
  public record PluginSummary(
      String name, ContentHash pluginId, String owner, List<String> operators) {}

  public record PluginList(List<PluginSummary> plugins) {}

  /**
   * Has either a {@code knownTime}, or {@code live}, with which the cluster assigns it.
   *
   * @param knownTime a time with an offset, or a date, which means that day's last nanosecond
   * @param timezone the zone of a date; UTC if null
   * @param missing the {@code missing=} with which an XGBoost model was trained: a number, or
   *     {@code NaN} for XGBoost's default. Required unless the file records it
   * @param idempotencyKey with {@code live}, a repeat with the same key returns the first version
   */
  public record AddModelRequest(
      String name,
      @Nullable String knownTime,
      @Nullable String timezone,
      boolean live,
      boolean isPrivate,
      @Nullable String missing,
      @Nullable String idempotencyKey) {
    public static AddModelRequest of(String name) {
      return Records.createRecord(AddModelRequest.class, name);
    }

    public AddModelRequest withMissing(double value) {
      return Records.replaceComponent(this, "missing", Double.toString(value));
    }

    public AddModelRequest withKnownTime(@Nullable String value) {
      return Records.replaceComponent(this, "knownTime", value);
    }

    public AddModelRequest withTimezone(@Nullable String value) {
      return Records.replaceComponent(this, "timezone", value);
    }

    public AddModelRequest withLive(boolean value) {
      return Records.replaceComponent(this, "live", value);
    }

    public AddModelRequest withPrivate(boolean value) {
      return Records.replaceComponent(this, "isPrivate", value);
    }

    public AddModelRequest withIdempotencyKey(@Nullable String value) {
      return Records.replaceComponent(this, "idempotencyKey", value);
    }

    public AddModelRequest withKnownInstant(@Nullable Instant value) {
      return withKnownTime(value == null ? null : value.toString());
    }
  }

  /** {@code treeCount} is 0 for an ONNX model. */
  public record ModelVersion(String name, Instant knownTime, int treeCount, int featureCount) {}

  private ExtensionApi() {}
}
