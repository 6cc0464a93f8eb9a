package io.fenceline.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.transport.codec.CompactCodec;
import io.fenceline.transport.codec.CompactReader;
import io.fenceline.transport.codec.CompactWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CompactCodecTest {
  sealed interface Tree {}

  record Leaf(long value) implements Tree {}

  record Branch(List<Tree> children) implements Tree {}

  private record ExtendedLeaf(
      long value, int count, double weight, boolean isSet, @Nullable String label) {}

  record Sample(
      Tree tree,
      @Nullable String absent,
      String text,
      ContentHash hash,
      List<@Nullable Double> numbers,
      Set<Integer> versions,
      Map<NodeId, ErrorCode> errors,
      boolean isSet,
      Duration timeout) {}

  private static final Sample SAMPLE =
      new Sample(
          new Branch(
              List.of(new Leaf(Long.MIN_VALUE), new Branch(List.of(new Leaf(Long.MAX_VALUE))))),
          null,
          "Zürich €".repeat(100),
          ContentHash.of("content"),
          Arrays.asList(-0.0, null, Double.NaN, 1.5),
          Set.of(Integer.MIN_VALUE, 0, Integer.MAX_VALUE),
          Map.of(new NodeId("store-1"), ErrorCode.DISK_FULL),
          true,
          Duration.ofMillis(1_500));

  @Test
  void roundTripsEveryKindOfComponent() {
    assertThat(decodeValue(encodeValue(SAMPLE, Sample.class), Sample.class)).isEqualTo(SAMPLE);
  }

  @Test
  void writesSpecifiedBytes() {
    byte[] bytes = encodeValue(new Branch(List.of(new Leaf(-65))), Tree.class);

    assertThat(HexFormat.of().formatHex(bytes))
        .isEqualTo("064272616e6368" + "01" + "0101" + "044c656166" + "01" + "8101");
  }

  @Test
  void readsAppendedComponentsAsDefaults() {
    assertThat(decodeValue(encodeValue(new Leaf(7), Leaf.class), ExtendedLeaf.class))
        .isEqualTo(new ExtendedLeaf(7, 0, 0, false, null));
  }

  @Test
  void omitsAppendedComponentsThatHaveTheirDefaults() {
    byte[] bytes = encodeValue(new ExtendedLeaf(7, 0, 0, false, null), ExtendedLeaf.class);
    var negativeZero = new ExtendedLeaf(0, -1, -0.0, true, null);

    assertThat(decodeValue(bytes, Leaf.class)).isEqualTo(new Leaf(7));
    assertThat(decodeValue(encodeValue(negativeZero, ExtendedLeaf.class), ExtendedLeaf.class))
        .isEqualTo(negativeZero);
  }

  @Test
  void refusesUnknownComponent() {
    byte[] bytes = encodeValue(new ExtendedLeaf(7, 1, 0.5, true, "label"), ExtendedLeaf.class);

    assertThatThrownBy(() -> decodeValue(bytes, Leaf.class))
        .hasMessageContaining("unknown component");
  }

  @Test
  void reportsConstructorRefusalAsMalformedValue() {
    byte[] bytes = encodeValue(new Leaf(7), Leaf.class);

    assertThatThrownBy(() -> decodeValue(bytes, WindowRange.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("end=0 below start=7");
  }

  @Test
  void refusesEveryTruncation() {
    byte[] bytes = encodeValue(SAMPLE, Sample.class);

    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> decodeValue(prefix, Sample.class)).hasMessageContaining("Malformed");
    }
  }

  private static byte[] encodeValue(Object value, Class<?> type) {
    var writer = new CompactWriter();
    CompactCodec.of(type).writeValue(writer, value);
    return writer.toBytes();
  }

  private static Object decodeValue(byte[] bytes, Class<?> type) {
    return CompactCodec.of(type).readValue(new CompactReader(bytes, 0, List.of()));
  }
}
