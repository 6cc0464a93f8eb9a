package io.fenceline.flow.plugin;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.nio.IntBuffer;

/**
 * Calls of one operator. Call i reads the elements [starts[i], ends[i]) of each column. The result
 * holds one value for each time-series call, and one for each element of a cross-sectional call.
 *
 * <p>Both processes run the same release, so the encoding has no version.
 */
record CallBatch(String className, double[] options, double[][] columns, int[] starts, int[] ends) {
  void writeTo(DataOutputStream output) throws IOException {
    output.writeUTF(className);
    writeDoubles(output, options);
    output.writeInt(columns.length);
    for (double[] column : columns) {
      writeDoubles(output, column);
    }
    ByteBuffer bounds = ByteBuffer.allocate(2 * starts.length * Integer.BYTES);
    bounds.asIntBuffer().put(starts).put(ends);
    writeBytes(output, bounds.array());
  }

  static CallBatch readFrom(DataInputStream input) throws IOException {
    String className = input.readUTF();
    double[] options = readDoubles(input);
    double[][] columns = new double[input.readInt()][];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = readDoubles(input);
    }
    IntBuffer bounds = ByteBuffer.wrap(readBytes(input)).asIntBuffer();
    int[] starts = new int[bounds.remaining() / 2];
    int[] ends = new int[starts.length];
    bounds.get(starts).get(ends);
    return new CallBatch(className, options, columns, starts, ends);
  }

  static void writeDoubles(DataOutputStream output, double[] values) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(values.length * Double.BYTES);
    buffer.asDoubleBuffer().put(values);
    writeBytes(output, buffer.array());
  }

  static double[] readDoubles(DataInputStream input) throws IOException {
    DoubleBuffer buffer = ByteBuffer.wrap(readBytes(input)).asDoubleBuffer();
    double[] values = new double[buffer.remaining()];
    buffer.get(values);
    return values;
  }

  static void writeBytes(DataOutputStream output, byte[] bytes) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  static byte[] readBytes(DataInputStream input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }
}
