package io.fenceline.coordinator.catalog;

import io.fenceline.protocol.catalog.UserTokenEpochs;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;

/** Voids users' tokens when revocations may have been lost. Confined to its state machine. */
final class UserTokenTable {
  private final RecordStore records;

  UserTokenTable(RecordStore records) {
    this.records = records;
  }

  UserTokenEpochs getEpochs() {
    return records
        .find(CatalogKeys.USER_TOKEN_EPOCHS, UserTokenEpochs.class)
        .orElse(UserTokenEpochs.INITIAL);
  }

  void startEpoch(LogTime time) {
    if (time.policy().tracksUserTokenEpochs()) {
      records.put(CatalogKeys.USER_TOKEN_EPOCHS, getEpochs().startEpoch());
    }
  }

  Ack keepTokens() {
    records.put(CatalogKeys.USER_TOKEN_EPOCHS, getEpochs().keepTokens());
    return Ack.INSTANCE;
  }
}
