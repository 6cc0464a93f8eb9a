package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.protocol.catalog.CatalogCommand;
import picocli.CommandLine.Option;

/** Decides whether users' tokens outlast a restore or a forced recovery of the catalog. */
final class UserTokenOption {
  @Option(
      names = "--keep-tokens",
      description = "Keep users' tokens valid, including those whose revocation was lost.")
  private boolean keepsTokens;

  void applyOption(NodeContext context) {
    if (keepsTokens) {
      context.getGroupClient().call(new CatalogCommand.KeepUserTokens());
    }
  }

  String describeEffect() {
    return keepsTokens
        ? "Users' tokens stay valid: repeat recent revocations."
        : "Users' tokens become void: issue new ones with 'fenceline user token'.";
  }
}
