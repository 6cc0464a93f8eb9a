# results pin stored any amount beyond max_stored_bytes

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** Four expired runs were pinned, and kept 1.8 MB under a quota of 600 kB.
- **Cause:** A restoration has no quota, because its rows expire again. A pin keeps them, and checked nothing.
- **Fix:** `PinAdmission` refuses a pin unless the stored bytes, the running restorations and its own evicted windows fit. That also covers rows that a read has just restored.
- **Test:** `ByteQuotaIT.refusesAPinThatDoesNotFit`.
- **Cost:** Evicted windows count at their estimate. Pins at two gateways at once do not see each other, and a pin whose restoration was cancelled no longer counts until a read restores it.
