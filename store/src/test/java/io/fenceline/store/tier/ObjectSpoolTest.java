package io.fenceline.store.tier;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.ByteRange;
import io.fenceline.transport.Payload;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectSpoolTest {
  @Test
  void joinsNearbyAndOverlappingRanges() {
    List<ByteRange> ranges =
        List.of(
            new ByteRange(1_000_000, 10),
            new ByteRange(100, 50),
            new ByteRange(0, 120),
            new ByteRange(500_000, 0),
            new ByteRange(1_000, 1));

    assertThat(ObjectSpool.planRequests(ranges))
        .containsExactly(new ByteRange(0, 1_001), new ByteRange(1_000_000, 10));
  }

  @Test
  void omitsOnlyTheLargestGapsOfManyRanges() {
    List<ByteRange> ranges =
        IntStream.range(1, 31)
            .mapToObj(index -> new ByteRange(index * index * 50_000, 10))
            .toList();

    List<ByteRange> requests = ObjectSpool.planRequests(ranges);

    assertThat(requests.getFirst())
        .isEqualTo(new ByteRange(50_000, ranges.get(14).getEnd() - 50_000));
    assertThat(requests.subList(1, requests.size())).isEqualTo(ranges.subList(15, 30));
  }

  @Test
  void sendsRangesAfterItIsClosedAndLeavesNoFile(@TempDir Path directory) throws IOException {
    Payload payload;
    try (var spool = new ObjectSpool(directory)) {
      spool.writeRange(
          new ByteRange(1_000_000, 5), new ByteArrayInputStream(new byte[] {1, 2, 3, 4, 5}));
      payload =
          spool.createPayload(List.of(new ByteRange(1_000_003, 2), new ByteRange(1_000_000, 1)));
    }
    var output = new ByteArrayOutputStream();

    payload.writeTo(output);

    assertThat(output.toByteArray()).containsExactly(4, 5, 1);
    assertThat(directory).isEmptyDirectory();
  }
}
