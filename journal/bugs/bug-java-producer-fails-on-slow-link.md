# Over a slow link, the Java producer loses its own lease

- **Found by:** the clients tester, a model
- **Trigger:** 8 Mbit/s upstream, and a file of 150,000 rows and 20 columns.
- **Symptom:** `feed send` failed midway with `STALE_FENCE_TOKEN`.
- **Cause:** The lease was renewed only between batches, and one upload outlasted it.
- **Fix:** `ProducerSession.appendBatch` renews the lease every 2 seconds while its batch is in flight.
- **Test:** `SlowGatewayTest.producerRenewsItsLeaseDuringAnAppend`.
- **Cost:** One virtual thread for each batch.
