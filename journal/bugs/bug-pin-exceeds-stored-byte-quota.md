# results pin stored any amount beyond max_stored_bytes

- **Found by:** a tester (a model), with several users on one cluster.
- **Symptom:** Four expired runs were pinned, and kept 1.8 MB under a quota of 600 kB.
- **Cause:** A restoration has no quota, because its rows expire again. A pin keeps them, and checked nothing.
- **Fix:** `PinAdmission` refuses a pin unless the stored bytes and the evicted windows of all the user's pins fit. A pin is first recorded in the catalog, because a count of running restorations missed cancelled ones and pins at another gateway. That also covers rows that a read has just restored.
- **Test:** `ByteQuotaIT.refusesAPinThatDoesNotFit`.
- **Cost:** Evicted windows count at their estimate.
