package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.List;

/** Starts and stops the frontiers that follow the clock. Confined to its state machine. */
record DatasetOpenings(
    RecordStore records,
    DatasetTable datasets,
    ProducerTable producers,
    RepeatRuleTable repeatRules) {
  DatasetInfo openDataset(String name, LogTime time) {
    Dataset dataset = datasets.getDataset(name);
    repeatRules.rememberRule(dataset, null, time);
    return datasets.saveDataset(
        time.policy().separatesFrontiers()
            ? dataset.openFrontier(time.wallNanos())
            : dataset.withFrontier(time.wallNanos(), true));
  }

  Ack openInputs(List<DatasetAccess> inputs, Author author, LogTime time) {
    List<DatasetAccess> closedInputs =
        inputs.stream().filter(input -> !datasets.getDataset(input.name()).isLive()).toList();
    for (DatasetAccess input : closedInputs) {
      if (!author.isAdmin() && !input.canWrite(author.user())) {
        throw new FencelineException(
            ErrorCode.PERMISSION_DENIED,
            "The stream would move the frontier of the imported dataset '%1$s' to the present, and user %2$s may not change that dataset. Its owner %3$s can allow the stream with `dataset open %1$s`, with `dataset grant %1$s %2$s`, or by first running a live flow over it"
                .formatted(input.name(), author.user(), input.owner()));
      }
    }
    closedInputs.forEach(input -> openDataset(input.name(), time));
    return Ack.INSTANCE;
  }

  Ack checkClose(String name) {
    List<String> producerIds = producers.listLeasedProducerIds(name);
    if (!producerIds.isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "Dataset '%s' has %d open producers, such as '%s'. Close them, or remove its Kafka source, and then close the dataset"
              .formatted(name, producerIds.size(), producerIds.getFirst()));
    }
    return Ack.INSTANCE;
  }

  DatasetInfo closeDataset(String name) {
    checkClose(name);
    Dataset dataset = datasets.getDataset(name);
    if (dataset.isFed()) {
      repeatRules.rememberImpliedRule(dataset);
      records.put(CatalogKeys.CLOSED_FEEDS.add(name), Ack.INSTANCE);
    }
    return datasets.saveDataset(dataset.closeFrontier(datasets.getTime()));
  }

  boolean wasEverFed(String name) {
    return datasets.getDataset(name).isFed()
        || records.find(CatalogKeys.CLOSED_FEEDS.add(name), Ack.class).isPresent();
  }
}
