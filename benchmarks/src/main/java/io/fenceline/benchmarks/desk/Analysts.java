package io.fenceline.benchmarks.desk;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserRole;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** The desk's users, each with a token and a client. Thread-safe. */
final class Analysts {
  static final int ANALYST_COUNT = 300;

  private final List<FencelineClient> clients;

  Analysts(ClientConfig adminConfig, long serialNumber, int analystCount) {
    GatewayConnection admin = new FencelineClient(adminConfig).getConnection();
    clients =
        IntStream.range(0, analystCount)
            .parallel()
            .mapToObj(index ->
                new UserApi.AddUserRequest(
                    "analyst-" + serialNumber + "-" + index,
                    List.of(UserRole.ANALYST),
                    null,
                    UUID.randomUUID().toString()))
            .map(request ->
                new FencelineClient(
                    adminConfig.withToken(admin.call(UserApi.ADD_USER, request).token())))
            .toList();
  }

  FencelineClient getAnalyst(int index) {
    return clients.get(index);
  }

  /** A tenth of the analysts are drawn a third of the time. */
  FencelineClient drawAnalyst(SplittableRandom random) {
    int busyCount = clients.size() / 10;
    return clients.get(
        random.nextInt(3) == 0
            ? random.nextInt(busyCount)
            : random.nextInt(busyCount, clients.size()));
  }
}
