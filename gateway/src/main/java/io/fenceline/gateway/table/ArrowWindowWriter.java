package io.fenceline.gateway.table;

import io.fenceline.client.results.ArrowBatchEncoder;
import io.fenceline.client.results.ArrowMessages;
import io.fenceline.core.result.WindowResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;

/**
 * Writes windows as an Arrow IPC stream. It fills a batch in native memory while another thread
 * sends the previous one. Not thread-safe.
 */
public final class ArrowWindowWriter implements AutoCloseable {
  private final BackgroundWriter writer;
  private final BufferAllocator allocator = new RootAllocator();
  private final List<ArrowBuf> buffers = new ArrayList<>();
  private final WritableByteChannel output;
  private final ByteBuffer schema;
  private ArrowBatchEncoder encoder;
  private ArrowBatchEncoder sentEncoder;
  private boolean hasWrittenSchema;

  public ArrowWindowWriter(List<String> outputNames, WritableByteChannel output) {
    writer = new BackgroundWriter(output);
    this.output = output;
    schema = ArrowMessages.encodeSchema(outputNames);
    encoder = new ArrowBatchEncoder(outputNames.size(), this::allocateBuffer);
    sentEncoder = new ArrowBatchEncoder(outputNames.size(), this::allocateBuffer);
  }

  public void addWindow(WindowResult window) throws IOException {
    writeSchemaOnce();
    encoder.addWindow(window);
    if (encoder.isFull()) {
      startWrite();
    }
  }

  public void finishTable() throws IOException {
    writeSchemaOnce();
    List<ByteBuffer> parts = new ArrayList<>(encoder.isEmpty() ? List.of() : encoder.takeBatch());
    parts.add(ArrowMessages.encodeEnd());
    writer.finishWrites(parts);
  }

  @Override
  public void close() {
    // The write in progress reads native memory.
    writer.close();
    buffers.forEach(ArrowBuf::close);
    allocator.close();
  }

  /** A wide schema starts the response, after which a refusal can no longer set its status. */
  private void writeSchemaOnce() throws IOException {
    if (!hasWrittenSchema) {
      hasWrittenSchema = true;
      output.write(schema);
    }
  }

  private ByteBuffer allocateBuffer(int capacity) {
    buffers.add(allocator.buffer(capacity));
    return buffers.getLast().nioBuffer(0, capacity);
  }

  private void startWrite() throws IOException {
    ArrowBatchEncoder fullEncoder = encoder;
    writer.startWrite(fullEncoder.takeBatch());
    encoder = sentEncoder;
    sentEncoder = fullEncoder;
  }
}
