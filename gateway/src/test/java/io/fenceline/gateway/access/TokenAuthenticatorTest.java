package io.fenceline.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.users.Quota;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.ManualTimeSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TokenAuthenticatorTest {
  private final ManualTimeSource time = new ManualTimeSource();
  private final List<UserAccount> accounts =
      new CopyOnWriteArrayList<>(List.of(createAccount("alice")));
  private final AtomicBoolean isCatalogAvailable = new AtomicBoolean(true);
  private final AtomicInteger loadCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> loadPermit = CompletableFuture.completedFuture(true);
  private final TokenAuthenticator authenticator =
      new TokenAuthenticator(createAccount("admin"), this::loadAccounts, time);

  private static UserAccount createAccount(String name) {
    return new UserAccount(
        name, List.of(UserRole.READER), Quota.UNSET, ContentHash.of(name + "-token"));
  }

  private List<UserAccount> loadAccounts() {
    loadCount.incrementAndGet();
    loadPermit.join();
    if (!isCatalogAvailable.get()) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "No quorum");
    }
    return List.copyOf(accounts);
  }

  @BeforeEach
  void loadFirstCopy() {
    assertThat(authenticator.authenticate("alice-token").name()).isEqualTo("alice");
  }

  @Test
  void acceptsANewTokenAtOnce() {
    accounts.add(createAccount("bob"));
    time.advanceNanos(1);

    assertThat(authenticator.authenticate("bob-token").name()).isEqualTo("bob");
  }

  @Test
  void refusesARevokedTokenOnceTheCopyHasExpired() {
    accounts.clear();
    time.advanceNanos(TokenAuthenticator.MAX_AGE_NANOS + 1);

    assertThatThrownBy(() -> authenticator.authenticate("alice-token"))
        .hasMessage("The token is not valid");
  }

  @Test
  void pendingRefreshDelaysNoRequestAndExtendsNoToken() {
    accounts.clear();
    loadPermit = new CompletableFuture<>();
    time.advanceNanos(TokenAuthenticator.MAX_AGE_NANOS - 1);
    authenticator.refreshUsers();

    assertThat(authenticator.authenticate("alice-token").name()).isEqualTo("alice");

    loadPermit.complete(true);
    time.advanceNanos(2);
    assertThatThrownBy(() -> authenticator.authenticate("alice-token"))
        .hasMessage("The token is not valid");
  }

  @Test
  void requestAfterARefreshStartsNoLoad() {
    time.advanceNanos(TokenAuthenticator.MAX_AGE_NANOS - 1);
    authenticator.refreshUsers();
    await().until(() -> loadCount.get() == 2);
    time.advanceNanos(TokenAuthenticator.MAX_AGE_NANOS / 2);

    assertThat(authenticator.authenticate("alice-token").name()).isEqualTo("alice");
    assertThat(loadCount).hasValue(2);
  }

  @Test
  void acceptsOnlyTheAdminWhileTheCatalogIsUnavailable() {
    isCatalogAvailable.set(false);
    time.advanceNanos(TokenAuthenticator.MAX_AGE_NANOS + 1);

    assertThatThrownBy(() -> authenticator.authenticate("alice-token")).hasMessage("No quorum");
    assertThat(authenticator.authenticate("admin-token").name()).isEqualTo("admin");

    isCatalogAvailable.set(true);
    assertThat(authenticator.authenticate("alice-token").name()).isEqualTo("alice");
  }
}
