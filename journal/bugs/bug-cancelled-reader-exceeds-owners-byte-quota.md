# A cancelled reading flow keeps another user's results beyond their quota

Open. Its script is `known-bugs/cancelled-reader-exceeds-owners-byte-quota`. No fix has been tried.

- **Found by:** a tester, a model.
- **Symptom:** A user submits flows over another user's evicted results, and cancels them and their restorations. After a read, the publisher keeps 208,610 bytes under a quota of 120,000.
- **Cause:** `UpstreamRuns.pinWindows` pins before the restoration, and the pin does not record who is charged. A later read restores the windows for their publisher.
- **Options:** Pinning after the restoration lets a short retention evict the first parts before the last are restored. Restoring for the reader at a later read lets that user cancel other users' reads. The gate's pin needs an owner, whom the commit of any restoration charges.
