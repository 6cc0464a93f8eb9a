package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.arrow.compression.CommonsCompressionFactory;
import org.apache.arrow.flatbuf.Block;
import org.apache.arrow.flatbuf.Footer;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.compression.CompressionCodec;
import org.apache.arrow.vector.compression.CompressionUtil;
import org.apache.arrow.vector.dictionary.DictionaryProvider;
import org.apache.arrow.vector.ipc.ArrowFileReader;
import org.apache.arrow.vector.ipc.ArrowReader;
import org.apache.arrow.vector.ipc.ArrowStreamReader;
import org.apache.arrow.vector.ipc.ReadChannel;
import org.apache.arrow.vector.ipc.SeekableReadChannel;
import org.apache.arrow.vector.ipc.message.ArrowDictionaryBatch;
import org.apache.arrow.vector.ipc.message.ArrowRecordBatch;
import org.apache.arrow.vector.ipc.message.MessageChannelReader;
import org.apache.arrow.vector.ipc.message.MessageResult;
import org.apache.arrow.vector.ipc.message.MessageSerializer;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Opens Arrow readers that check the lengths which the library would allocate on the heap
 * unchecked. Otherwise one corrupt byte could exhaust the heap of every gateway that retries a
 * file.
 */
final class BoundedArrowReaders {
  private static final int MAX_METADATA_BYTE_COUNT = 16 << 20;

  private static final CompressionCodec.Factory CODECS =
      new CommonsCompressionFactory() {
        @Override
        public CompressionCodec createCodec(CompressionUtil.CodecType type) {
          return type == CompressionUtil.CodecType.LZ4_FRAME
              ? new Lz4FrameCodec()
              : super.createCodec(type);
        }
      };

  private BoundedArrowReaders() {}

  static ArrowReader openFile(SeekableByteChannel channel, BufferAllocator allocator) {
    return new ArrowFileReader(new FooterPreparingChannel(channel), allocator, CODECS) {
      private int loadedDictionaryCount;

      // The library loads one batch for each dictionary, and omits the deltas that follow.
      @Override
      public boolean loadNextBatch() throws IOException {
        while (getDictionaryBlocks().size() > loadedDictionaryCount) {
          loadDictionary(readDictionary());
        }
        return super.loadNextBatch();
      }

      @Override
      protected void loadRecordBatch(ArrowRecordBatch batch) {
        super.loadRecordBatch(requireValidBatch(batch));
      }

      @Override
      protected void loadDictionary(ArrowDictionaryBatch batch) {
        loadedDictionaryCount++;
        loadCheckedDictionary(batch, this, super::loadDictionary);
      }
    };
  }

  static ArrowReader openStream(InputStream input, BufferAllocator allocator) {
    return new ArrowStreamReader(new SchemaPreparingReader(input, allocator), allocator, CODECS) {
      @Override
      public boolean loadNextBatch() throws IOException {
        boolean hasBatch = super.loadNextBatch();
        if (!hasBatch && input.read() >= 0) {
          throw new IOException("bytes follow the end of the stream; a file holds one stream");
        }
        return hasBatch;
      }

      @Override
      protected void loadRecordBatch(ArrowRecordBatch batch) {
        super.loadRecordBatch(requireValidBatch(batch));
      }

      @Override
      protected void loadDictionary(ArrowDictionaryBatch batch) {
        loadCheckedDictionary(batch, this, super::loadDictionary);
      }
    };
  }

  /** Creates no vectors, which the library lacks for some types. */
  static Schema readSchema(InputStream input) throws IOException {
    try (var allocator = new ArrowAllocator();
        var reader = new SchemaPreparingReader(input, allocator)) {
      return MessageSerializer.deserializeSchema(requireNonNull(reader.readNext()).getMessage());
    }
  }

  private static void loadCheckedDictionary(
      ArrowDictionaryBatch batch,
      DictionaryProvider dictionaries,
      Consumer<ArrowDictionaryBatch> replaceDictionary) {
    requireValidBatch(batch.getDictionary());
    if (batch.isDelta()) {
      FieldVector dictionary = dictionaries.lookup(batch.getDictionaryId()).getVector();
      ArrowDeltas.appendDelta(batch, dictionary, CODECS);
    } else {
      replaceDictionary.accept(batch);
    }
  }

  private static ArrowRecordBatch requireValidBatch(ArrowRecordBatch batch) {
    List<Long> counts = requireNonNullElse(batch.getVariadicBufferCounts(), List.of());
    if (counts.stream().anyMatch(count -> count < 0 || count > batch.getBuffers().size())) {
      batch.close();
      throw new IllegalArgumentException("a batch has the invalid buffer counts " + counts);
    }
    return batch;
  }

  private static final class SchemaPreparingReader extends MessageChannelReader {
    SchemaPreparingReader(InputStream input, BufferAllocator allocator) {
      super(new PrefixCheckingChannel(Channels.newChannel(input)), allocator);
    }

    @Override
    public @Nullable MessageResult readNext() throws IOException {
      MessageResult result = super.readNext();
      if (result != null && result.getMessage().headerType() == MessageHeader.Schema) {
        var schema = new org.apache.arrow.flatbuf.Schema();
        result.getMessage().header(schema);
        ArrowSchemas.prepareSchema(schema);
      }
      return result;
    }
  }

  private static final class FooterPreparingChannel extends SeekableReadChannel {
    /** The footer's length and the magic. */
    private static final int TRAILER_BYTE_COUNT = 10;

    /** The end-of-stream marker, and padding to 64 bytes. */
    private static final int MAX_GAP_BYTE_COUNT = 72;

    private final SeekableByteChannel channel;

    FooterPreparingChannel(SeekableByteChannel channel) {
      super(channel);
      this.channel = channel;
    }

    @Override
    public int readFully(ByteBuffer buffer) throws IOException {
      int byteCount = super.readFully(buffer);
      if (channel.position() == channel.size() - TRAILER_BYTE_COUNT) {
        Footer footer = Footer.getRootAsFooter(buffer.duplicate().flip());
        checkNoGap(footer, channel.position() - byteCount, byteCount);
        ArrowSchemas.prepareSchema(footer.schema());
      }
      return byteCount;
    }

    /** The last footer of concatenated files has offsets that lead into the first file. */
    private void checkNoGap(Footer footer, long footerOffset, int footerByteCount)
        throws IOException {
      long dataEnd = 0;
      for (Block.Vector blocks :
          Arrays.asList(footer.dictionariesVector(), footer.recordBatchesVector())) {
        for (int index = 0; blocks != null && index < blocks.length(); index++) {
          Block block = blocks.get(index);
          dataEnd = Math.max(dataEnd, block.offset() + block.metaDataLength() + block.bodyLength());
        }
      }
      // A file without blocks has only its schema, which the footer repeats.
      if (footerOffset - (dataEnd == 0 ? 2L * footerByteCount : dataEnd) > MAX_GAP_BYTE_COUNT) {
        throw new IOException(
            "its footer omits some of its bytes; import concatenated files separately");
      }
    }
  }

  /** Checks the 4-byte length that precedes each message's metadata. */
  private static final class PrefixCheckingChannel extends ReadChannel {
    PrefixCheckingChannel(ReadableByteChannel channel) {
      super(channel);
    }

    @Override
    public int readFully(ByteBuffer buffer) throws IOException {
      int byteCount = super.readFully(buffer);
      if (buffer.capacity() != Integer.BYTES || byteCount == 0) {
        return byteCount;
      }
      if (buffer.hasRemaining()) {
        throw new EOFException("the stream ends within a message");
      }
      if (buffer.duplicate().order(ByteOrder.LITTLE_ENDIAN).getInt(0) > MAX_METADATA_BYTE_COUNT) {
        throw new IOException("a message's metadata exceeds " + MAX_METADATA_BYTE_COUNT + " bytes");
      }
      return byteCount;
    }
  }
}
