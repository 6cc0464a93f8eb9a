package io.fenceline.node.command;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol.GroupRecovery;
import io.fenceline.protocol.admin.AdminProtocol.RecoverQuorum;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.transport.Address;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code fenceline cluster recover}. */
@Command(
    name = "recover",
    description = {
      "Rebuild the Raft groups from the surviving coordinators after a permanent loss of quorum.",
      "Without --accept-data-loss, only show what would be kept and what may be lost."
    })
public final class ClusterRecoverCommand implements Callable<Integer> {
  static final String NEW_GENERATION_NOTICE =
      "Every lease has ended and every dataset has a new generation: seal a new snapshot, and start the live streams again.";

  private static final String LOSS_NOTICE =
      """
      Whatever was acknowledged after these entries is lost: imports, feed batches, snapshots, runs,
      published windows and changes to users. Make sure that the unreachable coordinators never run again.\
      """;

  @Mixin private DirectoryOption directoryOption;
  @Mixin private UserTokenOption userTokenOption;
  @Spec private CommandSpec command;

  @Option(names = "--accept-data-loss", description = "Perform the recovery.")
  private boolean isConfirmed;

  @Override
  public Integer call() {
    List<GroupRecovery> recoveries;
    try (NodeContext context = OperatorContext.open(directoryOption.getDirectory())) {
      recoveries =
          context.getTransport().call(findSurvivor(context), new RecoverQuorum(isConfirmed));
      if (isConfirmed && includesCatalog(recoveries)) {
        userTokenOption.applyOption(context);
      }
    }
    PrintWriter output = command.commandLine().getErr();
    if (recoveries.isEmpty()) {
      output.println("Every group has a leader. There is nothing to recover.");
      return 0;
    }
    for (GroupRecovery recovery : recoveries) {
      output.printf(
          "%s: entries up to %d from %s; members kept: %s; unreachable: %s%n",
          recovery.groupId(),
          recovery.lastIndex(),
          recovery.source(),
          recovery.keptMembers(),
          recovery.lostMembers());
    }
    output.println(LOSS_NOTICE);
    if (includesCatalog(recoveries)) {
      output.println(userTokenOption.describeEffect());
    }
    output.println(
        isConfirmed
            ? "The groups are recovered. Restart the stores. " + NEW_GENERATION_NOTICE
            : "Nothing was changed. To recover, repeat with --accept-data-loss.");
    return isConfirmed ? 0 : 1;
  }

  private static boolean includesCatalog(List<GroupRecovery> recoveries) {
    return recoveries.stream().anyMatch(recovery -> recovery.groupId().equals(GroupId.CATALOG));
  }

  private static Address findSurvivor(NodeContext context) {
    List<Address> addresses = context.getGroupClient().listCoordinatorAddresses();
    return addresses.stream()
        .filter(address ->
            context
                .getTransport()
                .send(address, new GetLeadership())
                .handle((_, failure) -> failure == null)
                .join())
        .findFirst()
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.UNAVAILABLE,
                "None of the coordinators %s answers; start the survivors first"
                    .formatted(addresses)));
  }
}
