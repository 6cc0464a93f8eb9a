package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.catalog.ProducerInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedPartTest {
  private final CatalogFixture catalog = new CatalogFixture();

  @Test
  void keepsOnlyTheCommittedContentOfASequence() {
    ProducerInfo producer = catalog.openProducer("first", false);
    catalog.appendBatch(producer, 0, 5);
    BlobRef committed = catalog.readManifest(catalog.getDataset()).segments().getFirst().blob();
    List<BlobId> blobIds =
        List.of(committed.blobId(), producer.lease().getBlobId(0, ContentHash.of("other rows")));

    BlobLedger ledger = catalog.group.readLocal((machine, _) -> machine.getBlobLedger());

    assertThat(ledger.getVerdicts(blobIds)).containsExactly(Verdict.COMMITTED, Verdict.DEAD);
    assertThat(ledger.findCommittedBlobs(blobIds)).containsExactly(committed);
  }
}
