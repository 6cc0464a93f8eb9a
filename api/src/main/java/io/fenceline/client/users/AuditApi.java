package io.fenceline.client.users;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import io.fenceline.core.Records;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoint that lists who changed what. */
public final class AuditApi {
  /** Each component that is given narrows the list. */
  public record ListChangesRequest(
      @Nullable String user,
      @Nullable String action,
      @Nullable String target,
      @Nullable Instant before,
      @Nullable Integer limit) {
    public static final ListChangesRequest ALL = Records.createRecord(ListChangesRequest.class);

    public ListChangesRequest withUser(@Nullable String value) {
      return Records.replaceComponent(this, "user", value);
    }

    public ListChangesRequest withAction(@Nullable String value) {
      return Records.replaceComponent(this, "action", value);
    }

    public ListChangesRequest withTarget(@Nullable String value) {
      return Records.replaceComponent(this, "target", value);
    }

    public ListChangesRequest withBefore(@Nullable Instant value) {
      return Records.replaceComponent(this, "before", value);
    }

    public ListChangesRequest withLimit(@Nullable Integer value) {
      return Records.replaceComponent(this, "limit", value);
    }
  }

  /**
   * One change.
   *
   * @param targets the names of the datasets, model, run or user that it changed
   * @param outcome null if it is still running, or if it is unknown whether it happened
   */
  public record Change(
      Instant time,
      String user,
      String action,
      List<String> targets,
      String request,
      @Nullable String outcome) {}

  public record ChangeList(List<Change> changes) {}

  public static final Endpoint<ListChangesRequest, ChangeList> LIST_CHANGES =
      Endpoint.get(
          "/v1/audit",
          Permission.AUTHENTICATED,
          "List changes with their users, newest first",
          ListChangesRequest.class,
          ChangeList.class);

  private AuditApi() {}
}
