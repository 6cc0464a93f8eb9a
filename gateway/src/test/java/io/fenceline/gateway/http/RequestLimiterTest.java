package io.fenceline.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.http.Endpoint;
import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.results.ResultApi;
import io.fenceline.client.runs.RunApi;
import io.fenceline.client.users.Quota;
import io.fenceline.core.Times;
import io.fenceline.gateway.ManualTimeSource;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RequestLimiterTest {
  private final ManualTimeSource time = new ManualTimeSource();
  private final RequestLimiter limiter = new RequestLimiter(time);

  private static Principal createUser(String name, int maxRate, int maxOpenCount) {
    return new Principal(
        name,
        Set.of(),
        Quota.UNSET.withMaxRequestsPerSecond(maxRate).withMaxConcurrentRequests(maxOpenCount));
  }

  @Test
  void admitsOneSecondsBurstAndThenTheRate() {
    Principal user = createUser("alice", 10, 100);
    for (int index = 0; index < 10; index++) {
      limiter.admitRequest(user, RequestClass.OTHER).close();
    }

    assertThatThrownBy(() -> limiter.admitRequest(user, RequestClass.OTHER))
        .hasMessageContaining("max_requests_per_second=10");
    limiter.admitRequest(createUser("bob", 10, 100), RequestClass.OTHER).close();

    time.advanceNanos(100 * Times.MILLISECOND);
    limiter.admitRequest(user, RequestClass.OTHER).close();
    assertThatThrownBy(() -> limiter.admitRequest(user, RequestClass.OTHER))
        .hasMessageContaining("max_requests_per_second=10");
  }

  @Test
  void admitsAnotherRequestWhenOneCloses() {
    Principal user = createUser("alice", 100, 1);
    RequestLimiter.Permit permit = limiter.admitRequest(user, RequestClass.OTHER);

    assertThatThrownBy(() -> limiter.admitRequest(user, RequestClass.OTHER))
        .hasMessageContaining("max_concurrent_requests=1");

    permit.close();
    assertThat(limiter.admitRequest(user, RequestClass.OTHER)).isNotNull();
  }

  @Test
  void waitingRequestsLeaveTheSlotsOfFeedsSubscriptionsAndChecks() {
    var admin = new Principal("admin", Set.of(), Quota.UNSET);
    RequestClass waiting = RequestClass.of(RunApi.GET_RUN);
    for (int index = 0; index < waiting.slotCount; index++) {
      limiter.admitRequest(admin, waiting);
    }

    assertThatThrownBy(() -> limiter.admitRequest(admin, waiting))
        .hasMessageContaining("4000 open requests");
    assertThat(
            List.<Endpoint<?, ?>>of(
                FeedApi.OPEN,
                FeedApi.APPEND,
                ResultApi.SUBSCRIBE,
                ClusterApi.GET_METRICS,
                ClusterApi.CHECK_LIVENESS,
                ClusterApi.CHECK_READINESS))
        .allSatisfy(endpoint -> limiter.admitRequest(admin, RequestClass.of(endpoint)).close());
  }

  @Test
  void otherAnonymousRequestsLeaveTheSlotsOfHealthChecks() {
    Principal anonymous = createUser("anonymous", 100, 1);
    limiter.admitRequest(anonymous, RequestClass.OTHER);

    assertThat(limiter.admitRequest(anonymous, RequestClass.HEALTH)).isNotNull();
  }
}
