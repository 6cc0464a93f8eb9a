package io.fenceline.plugin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.ContentHash;
import io.fenceline.core.result.WindowResult;
import io.fenceline.flow.kernel.FailureKernels;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.panel.TableKernel;
import io.fenceline.flow.operator.CallRepeater;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call of a Python function. {@code sandbox.py} has the other side of the encoding, which is
 * little-endian, and has no version because both are of one release.
 */
final class PythonCall implements PluginCall<PythonCall.Result> {
  private static final int MAX_MESSAGE_BYTES = 1_024;

  /**
   * {@code values} holds each output for each key, unless the function raised an exception. {@code
   * peakByteCount} is the resident memory of its process.
   */
  record Result(DoubleBuffer values, @Nullable String failure, long peakByteCount) {
    /** Omits the failure's message, which can differ in an address. */
    ContentHash hashValues() {
      ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * values.capacity());
      bytes.asDoubleBuffer().put(values.duplicate());
      return ContentHash.of(bytes.array());
    }
  }

  private final String name;
  private final int valueCount;
  private final byte[] request;

  PythonCall(PythonPlugin.Declaration declaration, double[] options, TableKernel.Table table) {
    name = declaration.name();
    int keyCount = table.keys().size();
    int barCount = table.barEnds().size();
    int argumentCount = declaration.arguments().size();
    valueCount = keyCount * declaration.outputs().size();
    List<byte[]> lists =
        Stream.of(
                List.of(declaration.source(), name),
                declaration.arguments(),
                declaration.options(),
                declaration.outputs(),
                table.keys())
            .map(PythonCall::encodeStrings)
            .toList();
    int cellCount = argumentCount * barCount * keyCount;
    ByteBuffer buffer =
        ByteBuffer.allocate(
            lists.stream().mapToInt(list -> list.length).sum()
                + 3 * Integer.BYTES
                + Double.BYTES * (barCount + options.length + cellCount));
    buffer.order(ByteOrder.LITTLE_ENDIAN);
    lists.forEach(buffer::put);
    buffer.putInt(barCount);
    table.barEnds().forEach(buffer::putLong);
    buffer.putInt(options.length);
    Arrays.stream(options).forEach(buffer::putDouble);
    buffer.putInt(cellCount);
    for (int argument = 0; argument < argumentCount; argument++) {
      for (int bar = 0; bar < barCount; bar++) {
        for (int key = 0; key < keyCount; key++) {
          buffer.putDouble(
              WindowResult.canonicalizeValue(table.cells().getValue(argument, bar, key)));
        }
      }
    }
    request = buffer.array();
  }

  /** Decodes a result of {@link #toRepeatedCall}. */
  PythonCall(String name, byte[] request, int valueCount) {
    this.name = name;
    this.request = request;
    this.valueCount = valueCount;
  }

  CallRepeater.Call toRepeatedCall(PythonPlugin plugin) {
    return new CallRepeater.Call(plugin.getContent(), request, valueCount);
  }

  int getRequestByteCount() {
    return request.length;
  }

  /** Encodes the offsets and the content of an Arrow array of strings. */
  private static byte[] encodeStrings(List<String> strings) {
    List<byte[]> contents = strings.stream().map(each -> each.getBytes(UTF_8)).toList();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            Integer.BYTES * (contents.size() + 2)
                + contents.stream().mapToInt(each -> each.length).sum());
    buffer.order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(contents.size() + 1).putInt(0);
    int offset = 0;
    for (byte[] content : contents) {
      offset += content.length;
      buffer.putInt(offset);
    }
    contents.forEach(buffer::put);
    return buffer.array();
  }

  /** A table without bars makes the sandbox compile the source, and run none of it. */
  static PythonCall createSyntaxCheck(PythonPlugin.Declaration declaration) {
    return new PythonCall(
        declaration,
        new double[declaration.options().size()],
        new TableKernel.Table(List.of(), List.of(), (_, _, _) -> Double.NaN));
  }

  ContentHash hashRequest() {
    return ContentHash.of(request);
  }

  @Override
  public String getOperatorName() {
    return name;
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    output.writeInt(request.length);
    output.writeInt(getReplyBytes());
    output.write(request);
  }

  /** The user's code can write any reply, so its length is fixed by the request. */
  private int getReplyBytes() {
    return MAX_MESSAGE_BYTES + Double.BYTES * valueCount;
  }

  @Override
  public Result readResult(DataInputStream input) throws IOException {
    long peakByteCount = input.readLong();
    byte[] reply = new byte[getReplyBytes()];
    input.readFully(reply);
    String message =
        new String(reply, 0, MAX_MESSAGE_BYTES, UTF_8).replaceAll("\\p{Cc}", " ").strip();
    double[] values = new double[valueCount];
    ByteBuffer.wrap(reply)
        .order(ByteOrder.LITTLE_ENDIAN)
        .position(MAX_MESSAGE_BYTES)
        .asDoubleBuffer()
        .get(values);
    Arrays.setAll(
        values, index -> WindowResult.canonicalizeValue(Nulls.toFiniteOrNull(values[index])));
    if (message.isEmpty() && Arrays.stream(values).anyMatch(FailureKernels::isFailure)) {
      message = "returned a reserved value near -1.2e308";
    }
    return message.isEmpty()
        ? new Result(DoubleBuffer.wrap(values), null, peakByteCount)
        : new Result(DoubleBuffer.allocate(0), message, peakByteCount);
  }
}
