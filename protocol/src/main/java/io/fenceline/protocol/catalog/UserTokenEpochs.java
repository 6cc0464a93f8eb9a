package io.fenceline.protocol.catalog;

/**
 * Tells which users' tokens are valid. Each restore or forced recovery starts an epoch.
 *
 * @param current the epoch of a token that is issued now
 * @param minValid a token of an earlier epoch is void
 * @param previousMinValid the value of {@code minValid} before the current epoch
 */
public record UserTokenEpochs(long current, long minValid, long previousMinValid) {
  public static final UserTokenEpochs INITIAL = new UserTokenEpochs(0, 0, 0);

  public UserTokenEpochs startEpoch() {
    return new UserTokenEpochs(current + 1, current + 1, minValid);
  }

  /** Accepts again the tokens that the start of the current epoch made void, and no others. */
  public UserTokenEpochs keepTokens() {
    return new UserTokenEpochs(current, previousMinValid, previousMinValid);
  }
}
