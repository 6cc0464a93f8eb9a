package io.fenceline.transport.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as a bit mask of its components that are not null, 0 or false, and then their
 * values. An earlier release can thus read a record whose appended components have those defaults.
 * It is public only because {@link RecordCodecGenerator} defines each subclass in its record's
 * package.
 */
public abstract class RecordCodec implements CompactCodec {
  private final Class<?> type;
  private final int componentCount;

  /** Resolved at first use, because a record can contain its own type. */
  private volatile CompactCodec @Nullable [] componentCodecs;

  protected RecordCodec(Class<?> type) {
    this.type = type;
    componentCount = type.getRecordComponents().length;
  }

  /** Returns {@code mask}, with {@code bit} set unless {@code component} is null. */
  protected static long addToMask(long mask, @Nullable Object component, long bit) {
    return component == null ? mask : mask | bit;
  }

  /** Returns {@code mask}, with {@code bit} set unless all of {@code componentBits} are 0. */
  protected static long addToMask(long mask, long componentBits, long bit) {
    return componentBits == 0 ? mask : mask | bit;
  }

  protected static void writeMask(CompactWriter writer, long mask) {
    writer.writeUnsigned(mask);
  }

  protected final long readMask(CompactReader reader) {
    long mask = reader.readUnsigned();
    if (mask >>> componentCount != 0) {
      throw reader.describeError("an unknown component of " + type.getName());
    }
    return mask;
  }

  /** A constructor's refusal of decoded components must not pass for a command's rejection. */
  protected final IllegalArgumentException describeFailure(RuntimeException cause) {
    return cause instanceof IllegalArgumentException malformedValue
        ? malformedValue
        : new IllegalArgumentException(
            "Cannot create %s: %s".formatted(type.getName(), cause), cause);
  }

  protected final CompactCodec[] getComponentCodecs() {
    CompactCodec[] codecs = componentCodecs;
    return codecs == null ? resolveComponentCodecs() : codecs;
  }

  private CompactCodec[] resolveComponentCodecs() {
    CompactCodec[] codecs =
        Arrays.stream(type.getRecordComponents())
            .map(component -> CompactCodec.of(component.getGenericType()))
            .toArray(CompactCodec[]::new);
    componentCodecs = codecs;
    return codecs;
  }
}
