package io.fenceline.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.users.Quota;
import io.fenceline.core.Times;
import io.fenceline.gateway.ManualTimeSource;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private final ManualTimeSource time = new ManualTimeSource();
  private final RequestLimiter limiter = new RequestLimiter(time);

  private static Principal createUser(String name, int maxRate, int maxOpenCount) {
    return new Principal(name, Set.of(), new Quota(null, null, maxRate, maxOpenCount));
  }

  @Test
  void admitsOneSecondsBurstAndThenTheRate() {
    Principal user = createUser("alice", 10, 100);
    for (int index = 0; index < 10; index++) {
      limiter.admitRequest(user).close();
    }

    assertThatThrownBy(() -> limiter.admitRequest(user))
        .hasMessageContaining("max_requests_per_second=10");
    limiter.admitRequest(createUser("bob", 10, 100)).close();

    time.advanceNanos(100 * Times.MILLISECOND);
    limiter.admitRequest(user).close();
    assertThatThrownBy(() -> limiter.admitRequest(user))
        .hasMessageContaining("max_requests_per_second=10");
  }

  @Test
  void admitsAnotherRequestWhenOneCloses() {
    Principal user = createUser("alice", 100, 1);
    RequestLimiter.Permit permit = limiter.admitRequest(user);

    assertThatThrownBy(() -> limiter.admitRequest(user))
        .hasMessageContaining("max_concurrent_requests=1");

    permit.close();
    assertThat(limiter.admitRequest(user)).isNotNull();
  }
}
