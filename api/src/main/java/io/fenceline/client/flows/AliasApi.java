package io.fenceline.client.flows;

import io.fenceline.client.http.Endpoint;
import io.fenceline.client.http.Permission;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The endpoints that give flow versions names such as {@code production}. */
public final class AliasApi {
  /**
   * Points {@code alias} at {@code flow}, which is {@code [OWNER:]NAME@VERSION}.
   *
   * @param from the move applies to the windows that end after it; by default, from the next window
   *     that the alias has not published
   */
  public record SetAliasRequest(String flow, String alias, @Nullable Instant from) {}

  /** {@code flow} is {@code [OWNER:]NAME}. */
  public record ListAliasesRequest(String flow) {}

  /** The alias names {@code version} from the window that ends at {@code firstWindowEnd}. */
  public record AliasMove(
      String alias, long version, Instant firstWindowEnd, Instant setTime, String user) {}

  /** {@code notes} tell what subscribers of the alias still lack. */
  public record SetAliasResult(AliasMove move, List<String> notes) {}

  /** The moves of each alias, oldest first. */
  public record AliasHistory(List<AliasMove> moves) {}

  public static final Endpoint<SetAliasRequest, SetAliasResult> SET_ALIAS =
      Endpoint.post(
          "/v1/aliases/{flow}",
          Permission.RUN,
          "Set or move an alias of a flow (owner or admin)",
          SetAliasRequest.class,
          SetAliasResult.class);

  public static final Endpoint<ListAliasesRequest, AliasHistory> LIST_ALIASES =
      Endpoint.get(
          "/v1/aliases/{flow}",
          Permission.READ,
          "List the history of a flow name's aliases",
          ListAliasesRequest.class,
          AliasHistory.class);

  private AliasApi() {}
}
