package io.fenceline.transport.codec;

import io.fenceline.core.ContentHash;

/**
 * The codecs of the types that contain no other type. Each is a class, so that calls are inlined.
 */
enum ScalarCodec implements CompactCodec {
  LONG {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeSigned((Long) value);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return reader.readSigned();
    }
  },
  INTEGER {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeSigned((Integer) value);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return (int) reader.readSigned();
    }
  },
  BOOLEAN {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeByte((Boolean) value ? 1 : 0);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return reader.readUnsigned() != 0;
    }
  },
  DOUBLE {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeUnsigned(Double.doubleToRawLongBits((Double) value));
    }

    @Override
    public Object readValue(CompactReader reader) {
      return Double.longBitsToDouble(reader.readUnsigned());
    }
  },
  STRING {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeString((String) value);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return reader.readString();
    }
  },
  BYTES {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeBytes((byte[]) value);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return reader.readBytes();
    }
  },
  HASH {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeBytes(((ContentHash) value).toBytes());
    }

    @Override
    public Object readValue(CompactReader reader) {
      return ContentHash.fromBytes(reader.readBytes());
    }
  },
  ATTACHMENT {
    @Override
    public void writeValue(CompactWriter writer, Object value) {
      writer.writeAttachment((Attachment) value);
    }

    @Override
    public Object readValue(CompactReader reader) {
      return reader.readAttachment();
    }
  }
}
