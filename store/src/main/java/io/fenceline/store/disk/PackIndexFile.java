package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.GroupId;
import it.unimi.dsi.fastutil.io.FastByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The list of a settled pack's blobs, as specified in docs/formats/store.md. It only saves a scan
 * of the pack, so every method reports damage as an {@link IOException}.
 */
record PackIndexFile(PackFile pack) {
  private static final String EXTENSION = ".index1";
  private static final String DRAFT_EXTENSION = EXTENSION + ".draft";
  private static final int FIXED_BYTE_COUNT = 4 * Integer.BYTES + 5 * Long.BYTES;
  private static final int PAIR_BYTE_COUNT = Long.BYTES + Integer.BYTES;
  private static final int MAX_ENTRY_BYTE_COUNT = RecordHeader.MAX_BYTE_COUNT + PAIR_BYTE_COUNT;

  /** The part of the file that a start reads: each blob's hash, and the offset of its entry. */
  record Summary(
      PackUsage usage, Map<GroupId, Long> maxFenceTokens, long[] hashes, int[] entryOffsets) {}

  /** Deletes the drafts in {@code directory}, and the indexes whose packs are missing. */
  static void deleteStrayFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        if (name.endsWith(DRAFT_EXTENSION)
            || (name.endsWith(EXTENSION)
                && !Files.exists(
                    path.resolveSibling(name.replace(EXTENSION, PackFile.EXTENSION))))) {
          Files.delete(path);
        }
      }
    }
  }

  boolean exists() {
    return Files.exists(getPath(EXTENSION));
  }

  /** Returns about the number of blobs, without verifying the file, or 0 if it cannot be read. */
  int estimateBlobCount() {
    try (FileChannel channel = FileChannel.open(getPath(EXTENSION))) {
      return readSummaryByteCount(channel) / PAIR_BYTE_COUNT;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Writes a durable file that a start ignores until {@link #publishDraft}. */
  Summary writeDraft(PackUsage usage, List<PackRecord> records) throws IOException {
    Map<GroupId, Long> maxFenceTokens = new HashMap<>();
    for (PackRecord record : records) {
      BlobId blobId = record.header().blobId();
      maxFenceTokens.merge(blobId.groupId(), blobId.fenceToken(), Math::max);
    }
    var summary =
        new Summary(usage, maxFenceTokens, new long[records.size()], new int[records.size()]);
    int summaryByteCount =
        FIXED_BYTE_COUNT + PAIR_BYTE_COUNT * (maxFenceTokens.size() + records.size());
    var bytes = new FastByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    output.write(new byte[summaryByteCount]);
    for (int index = 0; index < records.size(); index++) {
      PackRecord record = records.get(index);
      int offset = bytes.length;
      summary.hashes()[index] = SettledBlobTable.computeHash(record.header().blobId());
      summary.entryOffsets()[index] = offset;
      output.write(record.header().encode(pack.packId()));
      output.writeLong(record.contentOffset());
      output.writeInt(
          RecordHeader.computeChecksum(
              ByteBuffer.wrap(bytes.array, offset, bytes.length - offset)));
    }
    encodeSummary(summary, ByteBuffer.wrap(bytes.array, 0, summaryByteCount));
    bytes.trim();
    DurableFiles.syncPath(Files.write(getPath(DRAFT_EXTENSION), bytes.array));
    return summary;
  }

  /** A power loss may undo this, which only costs a scan. */
  void publishDraft() throws IOException {
    Files.move(getPath(DRAFT_EXTENSION), getPath(EXTENSION), StandardCopyOption.ATOMIC_MOVE);
  }

  void deleteDraft() throws IOException {
    Files.deleteIfExists(getPath(DRAFT_EXTENSION));
  }

  /** Deletes the file durably, after which the pack may change. */
  void deleteFile() throws IOException {
    Files.deleteIfExists(getPath(EXTENSION));
    DurableFiles.syncPath(Objects.requireNonNull(pack.path().getParent()));
  }

  /** Also fails if the pack no longer has the size that it had. */
  Summary readSummary() throws IOException {
    ByteBuffer buffer;
    try (FileChannel channel = FileChannel.open(getPath(EXTENSION))) {
      buffer = readBytes(channel, 0, readSummaryByteCount(channel));
    }
    checkChecksum(buffer, buffer.limit() - Integer.BYTES);
    buffer.position(Integer.BYTES);
    checkIntact(buffer.getLong() == pack.packId() && buffer.getLong() == Files.size(pack.path()));
    int recordCount = buffer.getInt();
    var usage =
        new PackUsage(
            pack, recordCount, buffer.getLong(), buffer.getLong(), 0, buffer.getLong(), 0, 0);
    var summary = new Summary(usage, new HashMap<>(), new long[recordCount], new int[recordCount]);
    for (int groupCount = buffer.getInt(); groupCount > 0; groupCount--) {
      summary.maxFenceTokens().put(new GroupId(buffer.getInt()), buffer.getLong());
    }
    for (int index = 0; index < recordCount; index++) {
      summary.hashes()[index] = buffer.getLong();
      summary.entryOffsets()[index] = buffer.getInt();
    }
    return summary;
  }

  /** Returns the records in the order of the pack. */
  List<PackRecord> readRecords() throws IOException {
    int[] entryOffsets = readSummary().entryOffsets();
    ByteBuffer buffer = ByteBuffer.wrap(Files.readAllBytes(getPath(EXTENSION)));
    List<PackRecord> records = new ArrayList<>();
    for (int offset : entryOffsets) {
      checkIntact(offset < buffer.limit());
      records.add(decodeEntry(buffer.slice(offset, buffer.limit() - offset)));
    }
    return records;
  }

  PackRecord readRecord(int entryOffset) throws IOException {
    try (FileChannel channel = FileChannel.open(getPath(EXTENSION))) {
      return decodeEntry(readBytes(channel, entryOffset, MAX_ENTRY_BYTE_COUNT));
    }
  }

  private int readSummaryByteCount(FileChannel channel) throws IOException {
    int byteCount = readBytes(channel, 0, Integer.BYTES).getInt(0);
    checkIntact(byteCount >= FIXED_BYTE_COUNT && byteCount <= channel.size());
    return byteCount;
  }

  private void encodeSummary(Summary summary, ByteBuffer buffer) throws IOException {
    PackUsage usage = summary.usage();
    buffer.putInt(buffer.limit()).putLong(pack.packId()).putLong(Files.size(pack.path()));
    buffer.putInt(summary.hashes().length).putLong(usage.liveByteCount());
    buffer.putLong(usage.deadByteCount()).putLong(usage.orphanByteCount());
    buffer.putInt(summary.maxFenceTokens().size());
    summary.maxFenceTokens().forEach((group, token) -> buffer.putInt(group.index()).putLong(token));
    for (int index = 0; index < summary.hashes().length; index++) {
      buffer.putLong(summary.hashes()[index]).putInt(summary.entryOffsets()[index]);
    }
    buffer.putInt(RecordHeader.computeChecksum(buffer.slice(0, buffer.position())));
  }

  private PackRecord decodeEntry(ByteBuffer buffer) throws IOException {
    RecordHeader header = RecordHeader.decode(buffer, pack.packId());
    checkIntact(header != null && buffer.remaining() >= PAIR_BYTE_COUNT);
    var record = new PackRecord(Objects.requireNonNull(header), pack, buffer.getLong());
    checkChecksum(buffer, buffer.position());
    return record;
  }

  private ByteBuffer readBytes(FileChannel channel, int offset, int maxByteCount)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(maxByteCount);
    PackFile.fillBuffer(channel::read, buffer, offset);
    checkIntact(buffer.limit() >= Integer.BYTES);
    return buffer;
  }

  private void checkChecksum(ByteBuffer buffer, int byteCount) throws IOException {
    checkIntact(
        RecordHeader.computeChecksum(buffer.slice(0, byteCount)) == buffer.getInt(byteCount));
  }

  private void checkIntact(boolean isIntact) throws IOException {
    if (!isIntact) {
      throw new IOException("%s is corrupt, or its pack has changed".formatted(getPath(EXTENSION)));
    }
  }

  private Path getPath(String extension) {
    return pack.path().resolveSibling(HexFormat.of().toHexDigits(pack.packId()) + extension);
  }
}
