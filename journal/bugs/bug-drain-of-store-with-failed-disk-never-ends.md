# The drain of a store with a failed disk never ended

- **Found by:** a tester (a model).
- **Symptom:** `repair_pending_count` stayed at 4, although the other three stores had every blob. The warning about the disk also disappeared.
- **Cause:** A peer's copy counted only if it equalled the store's own, which was unreadable. No peer replaces a copy on a draining store. The status warned only of stores in service.
- **Fix:** For an unreadable copy, a draining store counts each peer that has the blob, and has them verify it as before. The warning covers every node that is up.
- **Test:** `CopySafetyTest.drainEndsAlthoughTheStoresOwnCopiesAreUnreadable`.
- **Cost:** None measured.
