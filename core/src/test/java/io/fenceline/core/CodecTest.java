package io.fenceline.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CodecTest {
  @Polymorphic
  sealed interface Command {}

  record Tick() implements Command {}

  record Commit(BlobRef blobRef, ErrorCode errorCode, boolean isFinal) implements Command {
    public int getDerivedValue() {
      return 1;
    }
  }

  record Entry(List<Command> commands, Map<NodeId, Long> epochs, Map<ContentHash, Long> sizes) {}

  record Counters(long rowCount, boolean isLive, String name) {}

  private static final BlobRef BLOB_REF =
      new BlobRef(
          new BlobId(GroupId.ofGateShard(2), "task", 7, 0),
          ContentHash.of("content"),
          7,
          List.of(new NodeId("store-1")));

  @Test
  void roundTripsSealedRecordsAndIds() {
    var entry =
        new Entry(
            List.of(new Tick(), new Commit(BLOB_REF, ErrorCode.NOT_FOUND, true)),
            Map.of(new NodeId("store-1"), 3L),
            Map.of(ContentHash.ZERO, 4L));

    assertThat(Codec.decode(Codec.encode(entry), Entry.class)).isEqualTo(entry);
    assertThat(Codec.fromJson(Codec.toJson(entry), Entry.class)).isEqualTo(entry);
    assertThat(Codec.decode(Codec.encode(new Tick()), Command.class)).isEqualTo(new Tick());
    assertThat(Codec.decode(Codec.encode(new Tick()), Tick.class)).isEqualTo(new Tick());
  }

  @Test
  void writesOnlyComponentsInSnakeCase() {
    assertThat(Codec.toJson(new Commit(BLOB_REF, ErrorCode.NOT_FOUND, true)))
        .contains("\"error_code\":\"not_found\"", "\"is_final\":true", "\"group_id\":3")
        .doesNotContain("derived", "\"final\"");
  }

  @Test
  void readsMissingFieldsAsDefaultsAndIgnoresUnknownFields() {
    assertThat(Codec.fromJson("{\"other\":1}", Counters.class))
        .isEqualTo(new Counters(0, false, null));
  }
}
