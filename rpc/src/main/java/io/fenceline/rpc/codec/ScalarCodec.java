package io.fenceline.rpc.codec;

import io.fenceline.core.ContentHash;

/** The codecs of the types that contain no other type. */
enum ScalarCodec implements CompactCodec {
  LONG,
  INTEGER,
  BOOLEAN,
  DOUBLE,
  STRING,
  BYTES,
  HASH,
  ATTACHMENT;

  @Override
  public void writeValue(CompactWriter writer, Object value) {
    switch (this) {
      case LONG -> writer.writeSigned((Long) value);
      case INTEGER -> writer.writeSigned((Integer) value);
      case BOOLEAN -> writer.writeByte((Boolean) value ? 1 : 0);
      case DOUBLE -> writer.writeUnsigned(Double.doubleToRawLongBits((Double) value));
      case STRING -> writer.writeString((String) value);
      case BYTES -> writer.writeBytes((byte[]) value);
      case HASH -> writer.writeBytes(((ContentHash) value).toBytes());
      case ATTACHMENT -> writer.writeAttachment((Attachment) value);
    }
  }

  @Override
  public Object readValue(CompactReader reader) {
    return switch (this) {
      case LONG -> reader.readSigned();
      case INTEGER -> (int) reader.readSigned();
      case BOOLEAN -> reader.readUnsigned() != 0;
      case DOUBLE -> Double.longBitsToDouble(reader.readUnsigned());
      case STRING -> reader.readString();
      case BYTES -> reader.readBytes();
      case HASH -> ContentHash.fromBytes(reader.readBytes());
      case ATTACHMENT -> reader.readAttachment();
    };
  }
}
