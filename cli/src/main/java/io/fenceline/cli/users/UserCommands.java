package io.fenceline.cli.users;

import io.fenceline.cli.ClientCommand;
import io.fenceline.cli.JsonOption;
import io.fenceline.cli.TextTable;
import io.fenceline.client.http.Empty;
import io.fenceline.client.http.IdempotencyKeys;
import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserApi.User;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code user} commands. */
public final class UserCommands {
  private UserCommands() {}

  private static TextTable formatUsers(List<User> users) {
    var table =
        new TextTable(
            "NAME", "ROLES", "MAX RUNS", "MAX STREAMS", "MAX REQUESTS/S", "MAX CONCURRENT");
    for (User user : users) {
      Quota quota = user.quota();
      table.addRow(
          user.name(),
          user.roles(),
          quota.maxActiveRuns(),
          quota.maxLiveStreams(),
          quota.maxRequestsPerSecond(),
          quota.maxConcurrentRequests());
    }
    return table;
  }

  static final class UserOptions {
    @Option(
        names = "--role",
        split = ",",
        paramLabel = "ROLE",
        description = "reader, analyst, producer, operator_author or admin. Repeatable.")
    private List<UserRole> roles = new ArrayList<>();

    @Option(
        names = "--max-active-runs",
        paramLabel = "N",
        description = "Limit the user's running runs.")
    private @Nullable Integer maxActiveRuns;

    @Option(
        names = "--max-live-streams",
        paramLabel = "N",
        description = "Limit the user's live runs.")
    private @Nullable Integer maxLiveStreams;

    @Option(
        names = "--max-requests-per-second",
        paramLabel = "N",
        description = "Limit the request rate on each gateway.")
    private @Nullable Integer maxRequestsPerSecond;

    @Option(
        names = "--max-concurrent-requests",
        paramLabel = "N",
        description = "Limit the open requests on each gateway.")
    private @Nullable Integer maxConcurrentRequests;

    @Option(
        names = "--max-stored-bytes",
        paramLabel = "SIZE",
        description = "Limit the user's datasets and results, such as to 500GB.")
    private @Nullable String maxStoredSize;

    @Option(
        names = "--max-queue-seconds",
        paramLabel = "N",
        description = "Delay submissions while the user's waiting runs need longer.")
    private @Nullable Integer maxQueueSeconds;

    Quota getQuota() {
      return new Quota(
          maxActiveRuns,
          maxLiveStreams,
          maxRequestsPerSecond,
          maxConcurrentRequests,
          maxStoredSize == null ? null : ByteSizes.parse(maxStoredSize),
          maxQueueSeconds);
    }
  }

  abstract static class UserCommand extends ClientCommand {
    @Parameters(paramLabel = "NAME", description = "The user's name.")
    String name;
  }

  abstract static class TokenCommand extends UserCommand {
    @Option(
        names = {"-o", "--output"},
        paramLabel = "FILE",
        description = "Write a private client.json for the user instead of printing the token.")
    private @Nullable Path outputFile;

    abstract UserApi.Credential requestCredential();

    @Override
    protected final void execute() throws IOException {
      if (outputFile == null) {
        printLine(requestCredential().token());
        return;
      }
      // A token is issued only once, and revokes its predecessor, so the write must not fail.
      checkWritable(outputFile);
      readConfig().withToken(requestCredential().token()).write(outputFile);
      printStatus("Wrote the configuration of user %s to %s".formatted(name, outputFile));
    }

    private static void checkWritable(Path file) {
      Path directory = file.toAbsolutePath().resolveSibling(".");
      if (Files.isDirectory(file) || !Files.isWritable(directory)) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "--output %s must name a file in a writable directory".formatted(file));
      }
    }
  }

  @Command(description = "Add a user, and print the token. It is shown only once.")
  public static final class Add extends TokenCommand {
    @Mixin private UserOptions options;

    @Override
    UserApi.Credential requestCredential() {
      return callEndpoint(
          UserApi.ADD_USER,
          new UserApi.AddUserRequest(
              name, options.roles, options.getQuota(), IdempotencyKeys.generateKey()));
    }
  }

  @Command(description = "Issue a new token for a user, and revoke the old one.")
  public static final class ReplaceToken extends TokenCommand {
    @Override
    UserApi.Credential requestCredential() {
      return callEndpoint(
          UserApi.REPLACE_TOKEN,
          new UserApi.ReplaceTokenRequest(name, IdempotencyKeys.generateKey()));
    }
  }

  @Command(description = "Replace a user's roles, or change their quota.")
  public static final class Update extends UserCommand {
    @Mixin private UserOptions options;

    @Override
    protected void execute() throws IOException {
      User user =
          callEndpoint(
              UserApi.UPDATE_USER,
              new UserApi.UpdateUserRequest(name, options.roles, options.getQuota()));
      printLine(formatUsers(List.of(user)).toString());
    }
  }

  @Command(description = "Remove a user. Their runs and results stay.")
  public static final class Remove extends UserCommand {
    @Override
    protected void execute() {
      // The endpoint succeeds for an absent user, so that a repeat is safe; a misspelling must not.
      callEndpoint(UserApi.GET_USER, new UserApi.UserName(name));
      callEndpoint(UserApi.REMOVE_USER, new UserApi.UserName(name));
      printStatus("Removed user " + name);
    }
  }

  @Command(description = "List the users.")
  public static final class ListUsers extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<User> users = callEndpoint(UserApi.LIST_USERS, new Empty()).users();
      printLine(json.formatOutput(users, formatUsers(users)));
    }
  }

  @Command(description = "Show the user that your token belongs to.")
  public static final class ShowCurrent extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      User user = callEndpoint(UserApi.GET_CURRENT_USER, new Empty());
      printLine(json.formatOutput(user, formatUsers(List.of(user))));
    }
  }

  @Command(description = "Show your stored bytes and quota, or as an admin, every user's.")
  public static final class ShowUsage extends ClientCommand {
    @Mixin private JsonOption json;

    @Override
    protected void execute() throws IOException {
      List<UserApi.Usage> users = createClient().listUsage();
      var table = new TextTable("NAME", "DATASETS", "RESULTS", "QUOTA");
      for (UserApi.Usage user : users) {
        table.addRow(
            user.name(),
            ByteSizes.format(user.datasetBytes()),
            ByteSizes.format(user.resultBytes()),
            user.maxStoredBytes() == null ? null : ByteSizes.format(user.maxStoredBytes()));
      }
      printLine(json.formatOutput(users, table));
    }
  }
}
