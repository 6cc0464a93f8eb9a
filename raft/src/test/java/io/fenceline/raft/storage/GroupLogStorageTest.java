package io.fenceline.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import io.fenceline.core.GroupId;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupLogStorageTest {
  @TempDir Path directory;
  private LogDatabase database;
  private GroupLogStorage log;

  @BeforeEach
  void openLog() {
    database = new LogDatabase(new RaftDirectory(directory).getLogDirectory(), true);
    log = new GroupLogStorage(database, GroupId.CATALOG);
    for (int index = 1; index <= 3; index++) {
      appendEntry(index, 1);
    }
  }

  @AfterEach
  void closeLog() {
    database.close();
  }

  @Test
  void returnsNoCachedEntryAfterItsTruncation() {
    log.truncateSuffix(1);
    appendEntry(2, 2);
    log.truncatePrefix(2);

    assertThat(log.getEntry(1)).isNull();
    assertThat(log.getEntry(2).getId()).isEqualTo(new LogId(2, 2));
    assertThat(log.getEntry(3)).isNull();
    log.verifyEntryCount();
    assertThat(new GroupLogStorage(database, GroupId.CATALOG).getLastPosition())
        .isEqualTo(new LogPosition(2, 2));
  }

  @Test
  void reportsMissingEntryAsCorruption() {
    appendEntry(5, 1);

    assertThatThrownBy(log::verifyEntryCount)
        .hasMessageContaining("4 entries from index 1 to 5")
        .hasFieldOrPropertyWithValue("corruption", true);
  }

  private void appendEntry(long index, long term) {
    var entry = new LogEntry(EnumOutter.EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, term));
    entry.setData(ByteBuffer.allocate(1));
    log.appendEntry(entry);
  }
}
