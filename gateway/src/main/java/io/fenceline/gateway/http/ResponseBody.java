package io.fenceline.gateway.http;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.eclipse.jetty.ee10.servlet.HttpOutput;

/** The body of a streamed response. Closing it has no effect. Not thread-safe. */
public final class ResponseBody extends OutputStream implements WritableByteChannel {
  /** Below this size, copying to the server's buffer costs less than a system call. */
  private static final int MIN_UNBUFFERED_BYTE_COUNT = 32 << 10;

  private final HttpOutput output;
  private final Runnable accessCheck;

  ResponseBody(HttpOutput output, Runnable accessCheck) {
    this.accessCheck = accessCheck;
    this.output = output;
  }

  /** Sends a large buffer as it is, which for native memory needs no copy. */
  @Override
  public int write(ByteBuffer buffer) throws IOException {
    accessCheck.run();
    int byteCount = buffer.remaining();
    if (byteCount >= MIN_UNBUFFERED_BYTE_COUNT) {
      output.write(buffer.slice());
      buffer.position(buffer.limit());
    } else {
      byte[] bytes = new byte[byteCount];
      buffer.get(bytes);
      output.write(bytes);
    }
    return byteCount;
  }

  @Override
  public void write(int value) throws IOException {
    accessCheck.run();
    output.write(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    accessCheck.run();
    output.write(bytes, offset, length);
  }

  @Override
  public void flush() throws IOException {
    output.flush();
  }

  @Override
  public boolean isOpen() {
    return true;
  }
}
