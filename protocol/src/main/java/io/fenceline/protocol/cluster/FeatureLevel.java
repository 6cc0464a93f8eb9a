package io.fenceline.protocol.cluster;

/**
 * The versions of the state machines' rules. A rule that changes a command's outcome applies only
 * to the commands of its level and later ones.
 */
public final class FeatureLevel {
  /** The commands of releases 0.1.0 to 0.3.0, which logged no level. */
  public static final int RELEASE_0_3 = 0;

  public static final int RELEASE_0_4 = 1;

  public static final int RELEASE_0_5 = 2;

  public static final int RELEASE_0_6 = 3;

  public static final int RELEASE_0_7 = 4;

  /** The greatest level that this release can apply. Each release has one more than the last. */
  public static final int CURRENT = RELEASE_0_7;

  private FeatureLevel() {}
}
