package io.fenceline.gateway.results;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.runs.PreviewSession;
import io.fenceline.gateway.runs.Previews;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunStatus;
import java.io.IOException;
import java.util.Optional;

/** Reads a preview's windows in order: published ones from the stores, and the rest as computed. */
final class PreviewReader implements WindowScan {
  private final GateClient gate;
  private final WindowReader reader;
  private final ContentHash flowId;
  private final WindowRange windows;
  private final PreviewSession session;

  /** Called before each wait for a part, with whether the previous wait timed out. */
  interface WaitListener {
    void beforeWait(boolean hasTimedOut) throws IOException;
  }

  /** Starts the computation. */
  PreviewReader(
      GateClient gate,
      WindowReader reader,
      Previews previews,
      RunStatus preview,
      WindowRange windows) {
    this.gate = gate;
    this.reader = reader;
    this.windows = windows;
    flowId = preview.flowId();
    session = previews.openSession(preview, windows);
  }

  /** Waits for all windows, so that a failure precedes a response that could not report it. */
  PreviewReader awaitWindows() {
    try {
      var _ = session.listPublications(flowId, session.getComputedWindows(flowId));
      return this;
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public void readWindows(RowSelection selection, WindowReader.WindowConsumer consumer)
      throws IOException {
    readWindows(selection, consumer, _ -> {});
  }

  void readWindows(
      RowSelection selection, WindowReader.WindowConsumer consumer, WaitListener listener)
      throws IOException {
    WindowRange computed = session.getComputedWindows(flowId);
    readPublished(new WindowRange(WindowRange.ALL.start(), computed.start()), selection, consumer);
    boolean hasTimedOut = false;
    for (long window = computed.start(); window < computed.end(); ) {
      listener.beforeWait(hasTimedOut);
      Optional<Publication> part =
          session.awaitPart(flowId, window, EventWriter.HEARTBEAT_INTERVAL);
      hasTimedOut = part.isEmpty();
      if (part.isPresent()) {
        ResultBlob blob = ResultBlob.open(session.readPart(part.get().blob()));
        for (; window < part.get().windows().end(); window++) {
          consumer.acceptWindow(blob, window);
        }
      }
    }
    readPublished(WindowRange.startingAt(computed.end()), selection, consumer);
  }

  @Override
  public void close() {
    session.close();
  }

  private void readPublished(
      WindowRange range, RowSelection selection, WindowReader.WindowConsumer consumer)
      throws IOException {
    WindowRange published = windows.intersect(range);
    if (!published.isEmpty()) {
      reader.readWindows(flowId, gate.streamPublications(flowId, published), selection, consumer);
    }
  }
}
