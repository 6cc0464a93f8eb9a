package io.fenceline.cluster.blob;

import io.fenceline.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which stores get a blob next, and whether the writer waits for more receipts.
 *
 * <p>A store's health can change at any moment, so both answers come from one observation of it.
 * Invariant: the writer settles for fewer than {@code copyCount} receipts only if that observation
 * has no healthy store in another failure domain.
 *
 * @param isBulk whether the blob is too large to queue for a store that has stopped reading
 */
record StagingPolicy(int copyCount, int minCopyCount, boolean isBulk) {
  /** The request's state at a store that has not answered. */
  enum RequestState {
    UNSENT,
    PENDING,
    /** Pending for longer than the hedge delay. */
    OVERDUE
  }

  /**
   * A store as observed at one moment.
   *
   * @param isCold whether it gets the blob beside a substitute, because its process is new and slow
   */
  record StoreState(
      NodeInfo store,
      RequestState request,
      boolean isResponsive,
      boolean isStalled,
      boolean isCold) {
    boolean isHealthy() {
      return isResponsive && !isStalled;
    }

    String getDomain() {
      return store.failureDomain();
    }
  }

  /** Whether some stores are not candidates yet, and whether one of them is likely to sign. */
  enum DeferredStores {
    NONE,
    UNHEALTHY,
    HEALTHY
  }

  record Decision(List<NodeInfo> targets, boolean expectsReceipt) {}

  /**
   * Returns the next step.
   *
   * @param stores the pending stores, and the candidates in order of preference
   */
  Decision decideStep(Set<String> signedDomains, List<StoreState> stores, DeferredStores deferred) {
    List<StoreState> pending = new ArrayList<>();
    List<StoreState> candidates = new ArrayList<>();
    Set<String> coveredDomains = new HashSet<>(signedDomains);
    for (StoreState store : stores) {
      (store.request() == RequestState.UNSENT ? candidates : pending).add(store);
      if (store.request() == RequestState.PENDING && store.isHealthy()) {
        coveredDomains.add(store.getDomain());
      }
    }
    List<StoreState> targets = takeStores(candidates, StoreState::isHealthy, coveredDomains);
    if (coveredDomains.size() < minCopyCount) {
      // An unhealthy store covers no domain, so each candidate of another domain is tried.
      Predicate<StoreState> isUncovered = store -> !coveredDomains.contains(store.getDomain());
      candidates.stream().filter(isUncovered).forEach(targets::add);
      candidates.removeIf(isUncovered);
    }
    pending.addAll(targets);
    List<StoreState> substitutes = takeWarmSubstitutes(signedDomains, pending, candidates);
    targets.addAll(substitutes);
    pending.addAll(substitutes);
    if (!isBulk) {
      // A stalled store without a substitute still gets a small blob, which spares a repair.
      pending.forEach(store -> coveredDomains.add(store.getDomain()));
      targets.addAll(takeStores(candidates, StoreState::isResponsive, coveredDomains));
    }
    return new Decision(
        targets.stream().map(StoreState::store).toList(),
        signedDomains.size() < minCopyCount
            ? !pending.isEmpty() || !targets.isEmpty() || deferred != DeferredStores.NONE
            : expectsFurtherReceipt(signedDomains, pending, deferred));
  }

  /** The first receipts end the write, so it waits for no cold store that has a substitute. */
  private List<StoreState> takeWarmSubstitutes(
      Set<String> signedDomains, List<StoreState> pending, List<StoreState> candidates) {
    if (pending.stream().noneMatch(StoreState::isCold)) {
      return List.of();
    }
    Predicate<StoreState> isWarm = store -> store.isHealthy() && !store.isCold();
    Set<String> coveredDomains = new HashSet<>(signedDomains);
    pending.stream().filter(isWarm).map(StoreState::getDomain).forEach(coveredDomains::add);
    return takeStores(candidates, isWarm, coveredDomains);
  }

  private boolean expectsFurtherReceipt(
      Set<String> signedDomains, List<StoreState> pending, DeferredStores deferred) {
    return signedDomains.size() < copyCount
        && (deferred == DeferredStores.HEALTHY
            || pending.stream()
                .anyMatch(
                    store -> store.isHealthy() && !signedDomains.contains(store.getDomain())));
  }

  /** Removes and returns matching candidates, until they cover {@code copyCount} domains. */
  private List<StoreState> takeStores(
      List<StoreState> candidates, Predicate<StoreState> filter, Set<String> coveredDomains) {
    List<StoreState> taken = new ArrayList<>();
    for (StoreState store : candidates) {
      if (coveredDomains.size() < copyCount
          && filter.test(store)
          && coveredDomains.add(store.getDomain())) {
        taken.add(store);
      }
    }
    candidates.removeAll(taken);
    return taken;
  }
}
