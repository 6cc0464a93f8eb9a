import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Appends and flushes in a callback, which is asynchronous if the argument is "true". */
public class FlushingCallback {
  private static final int TIMEOUT_SECONDS = 20;

  public static void main(String[] arguments) throws Exception {
    var producer = new FencelineClient(ClientConfig.readDefault()).openProducer("ticks", "vendor");
    Runnable callback =
        () -> {
          producer.appendBatch(createBatch(2));
          System.out.println("flush() on thread " + Thread.currentThread().getName());
          producer.flush();
        };
    var acknowledgement = producer.appendBatch(createBatch(1));
    var completion =
        Boolean.parseBoolean(arguments[0])
            ? acknowledgement.thenRunAsync(callback)
            : acknowledgement.thenRun(callback);
    try {
      completion.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      System.out.printf(
          "timeout after %d s with %d of 2 rows acknowledged%n",
          TIMEOUT_SECONDS, producer.getAcknowledgedRowCount());
    }
  }

  private static RecordBatch createBatch(long recordId) {
    return new RecordBatchBuilder(Schema.of())
        .addRow("A", 1_704_207_600_000_000_000L, recordId, 0, false)
        .build();
  }
}
