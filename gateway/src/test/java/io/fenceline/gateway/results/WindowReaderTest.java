package io.fenceline.gateway.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.protocol.gate.Publication;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Downloads a live run's publications, each one window whose value is its index. */
class WindowReaderTest {
  private static final int WINDOW_COUNT = 961;

  private final MemoryStorage storage = new MemoryStorage();

  private static final class MemoryStorage implements ResultStorage {
    final List<BlobRef> servedBlobs = new ArrayList<>();
    private final TreeMap<Long, Publication> publications = new TreeMap<>();
    private final Map<BlobRef, byte[]> contents = new HashMap<>();

    /** Publishes one blob, and deletes the blobs that it replaces. */
    synchronized BlobRef publishWindows(long start, long end) {
      var writer = new ResultBlobWriter();
      for (long window = start; window < end; window++) {
        writer.append(
            new WindowResult(
                window,
                window,
                window,
                List.of("x"),
                ResultKeys.of(List.of("A")),
                new double[][] {{(double) window}}));
      }
      byte[] content = writer.finish();
      var blob =
          new BlobRef(
              new BlobId(GroupId.ofGateShard(0), "task", start, end),
              ContentHash.of(content),
              content.length,
              List.of());
      deleteBlobs(start, end);
      publications.subMap(start, end).clear();
      publications.put(start, new Publication(new WindowRange(start, end), blob, null, null, null));
      contents.put(blob, content);
      return blob;
    }

    /** Turns the blobs of the single windows in [start, end) into slices of one shared blob. */
    synchronized void shareBlob(long start, long end) {
      var blobId = new BlobId(GroupId.ofGateShard(0), "shared", start, end);
      int offset = 0;
      for (long window = start; window < end; window++) {
        BlobRef whole = publications.get(window).blob();
        var slice = new BlobRef(blobId, whole.contentHash(), whole.byteCount(), List.of(), offset);
        offset += whole.byteCount();
        contents.put(slice, contents.remove(whole));
        publications.put(
            window, new Publication(new WindowRange(window, window + 1), slice, null, null, null));
      }
    }

    synchronized void deleteBlobs(long start, long end) {
      publications.subMap(start, end).values().forEach(each -> contents.remove(each.blob()));
    }

    @Override
    public synchronized Stream<Publication> streamPublications(
        ContentHash flowId, WindowRange windows) {
      return List.copyOf(publications.values()).stream()
          .map(each -> each.clipTo(windows))
          .filter(each -> !each.windows().isEmpty());
    }

    @Override
    public synchronized List<byte[]> readBlobs(List<BlobRef> blobs) {
      if (!contents.keySet().containsAll(blobs)) {
        throw new FencelineException(ErrorCode.BLOB_NOT_FOUND, "No store has the blob");
      }
      servedBlobs.addAll(blobs);
      return blobs.stream().map(contents::get).toList();
    }

    @Override
    public byte[] readRanges(BlobRef blob, List<ByteRange> ranges, Predicate<byte[]> verifier) {
      throw new AssertionError("A blob without an index must be read whole");
    }
  }

  @BeforeEach
  void publishLiveWindows() {
    LongStream.range(0, WINDOW_COUNT).forEach(window -> storage.publishWindows(window, window + 1));
  }

  private List<Long> downloadValues(LongConsumer windowListener) throws IOException {
    var values = new ArrayList<Long>();
    new WindowReader(storage, MemoryBudget.createForHeap())
        .readWindows(
            ContentHash.ZERO,
            storage.streamPublications(ContentHash.ZERO, WindowRange.ALL),
            RowSelection.ALL_ROWS,
            (blob, window) -> {
              values.add((long) blob.readWindow(window).columns()[0][0]);
              windowListener.accept(window);
            });
    return values;
  }

  @Test
  void listsReplacedBlobsAgainAfterEachPauseOfTheConsumer() throws IOException {
    storage.publishWindows(900, 960);

    List<Long> values =
        downloadValues(window -> {
          if (window == 10) {
            storage.publishWindows(900, 930);
            storage.publishWindows(930, 960);
          } else if (window == 905) {
            storage.publishWindows(930, 945);
            storage.publishWindows(945, 960);
          }
        });

    assertThat(values).isEqualTo(LongStream.range(0, WINDOW_COUNT).boxed().toList());
  }

  /** The last window is alone in its fetch; the other ranges end inside a batch of blobs. */
  @ParameterizedTest
  @CsvSource({"0, 600", "500, 900", "0, 961"})
  void readsARollUpOnceWhenItRetiresBlobsDuringADownload(long start, long end) throws IOException {
    var rollUps = new ArrayList<BlobRef>();

    List<Long> values =
        downloadValues(window -> {
          if (window == 10) {
            rollUps.add(storage.publishWindows(start, end));
          }
        });

    assertThat(values).isEqualTo(LongStream.range(0, WINDOW_COUNT).boxed().toList());
    assertThat(storage.servedBlobs).containsOnlyOnce(rollUps.getFirst());
  }

  @Test
  void distinguishesSlicesOfOneBlobAfterARollUp() throws IOException {
    storage.shareBlob(900, 902);

    List<Long> values =
        downloadValues(window -> {
          if (window == 10) {
            storage.publishWindows(0, 900);
          }
        });

    assertThat(values).isEqualTo(LongStream.range(0, WINDOW_COUNT).boxed().toList());
  }

  @Test
  void holdsNoBlobWhileTheConsumerWaitsForMemory() throws IOException {
    var budget = MemoryBudget.createForHeap();
    var refusedWindows = new HashSet<>(List.of(0L, 70L, 71L, 960L));
    var usedByteCounts = new ArrayList<Long>();
    var values = new ArrayList<Long>();
    var consumer =
        new WindowReader.WindowConsumer() {
          @Override
          public boolean tryReserveMemory(ResultBlob blob, WindowRange windows) {
            return !refusedWindows.remove(windows.start());
          }

          @Override
          public void awaitMemory(long blobByteCount) {
            usedByteCounts.add(budget.getUsedByteCount());
          }

          @Override
          public void acceptWindow(ResultBlob blob, long window) {
            values.add((long) blob.readWindow(window).columns()[0][0]);
          }
        };

    new WindowReader(storage, budget)
        .readWindows(
            ContentHash.ZERO,
            storage.streamPublications(ContentHash.ZERO, WindowRange.ALL),
            RowSelection.ALL_ROWS,
            consumer);

    assertThat(usedByteCounts).containsExactly(0L, 0L, 0L, 0L);
    assertThat(values).isEqualTo(LongStream.range(0, WINDOW_COUNT).boxed().toList());
    assertThat(budget.getUsedByteCount()).isZero();
  }

  @Test
  void takesAPrefetchedBlobOnce() {
    BlobRef blob = storage.publishWindows(0, 600);
    var index = new ResultIndex.Reference(1, ContentHash.ZERO, 600);
    var publication = new Publication(new WindowRange(0, 600), blob, null, null, index);
    var fetcher = new ResultFetcher(storage, () -> 0);

    assertThat(fetcher.prefetchBlob(publication.clipTo(new WindowRange(0, 9)))).isFalse();
    assertThat(fetcher.prefetchBlob(publication)).isTrue();
    for (int downloadCount = 1; downloadCount <= 2; downloadCount++) {
      List<ResultBlob> blobs =
          Futures.await(
              fetcher.fetchBlobs(List.of(publication), RowSelection.ALL_ROWS, Runnable::run));
      assertThat(blobs.getFirst().getWindowCount()).isEqualTo(600);
      assertThat(storage.servedBlobs).hasSize(downloadCount);
    }
  }

  @Test
  void failsAtABlobThatNoRollUpReplaced() {
    storage.deleteBlobs(700, 701);

    assertThatThrownBy(() -> downloadValues(window -> assertThat(window).isLessThan(700)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.BLOB_NOT_FOUND);
  }
}
