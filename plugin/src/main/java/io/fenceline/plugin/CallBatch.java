package io.fenceline.plugin;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;

/**
 * Calls of one operator. Each call reads the next {@code callLength} elements of each column. The
 * result holds one value for each time-series call, and one for each element of a cross-sectional
 * call.
 *
 * <p>Both processes run the same release, so the encoding has no version.
 */
record CallBatch(String className, double[] options, double[][] columns, int callLength) {
  void writeTo(DataOutputStream output) throws IOException {
    output.writeUTF(className);
    writeDoubles(output, options);
    output.writeInt(columns.length);
    for (double[] column : columns) {
      writeDoubles(output, column);
    }
    output.writeInt(callLength);
  }

  static CallBatch readFrom(DataInputStream input) throws IOException {
    String className = input.readUTF();
    double[] options = readDoubles(input);
    double[][] columns = new double[input.readInt()][];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = readDoubles(input);
    }
    return new CallBatch(className, options, columns, input.readInt());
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
