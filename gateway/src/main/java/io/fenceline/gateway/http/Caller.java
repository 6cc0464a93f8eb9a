package io.fenceline.gateway.http;

/** Whoever reads on a gateway: an HTTP request, or a task of the gateway itself. */
public interface Caller {
  Principal getPrincipal();

  /** Throws if the caller may no longer read. */
  void recheckAccess();

  /** As {@link #recheckAccess}, but cheap enough to call for each window. */
  void recheckAccessIfDue();

  /** Adds to what {@link #recheckAccess} repeats. */
  void addAccessCheck(Runnable check);
}
