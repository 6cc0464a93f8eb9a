# A replay was charged for published windows

**Found by:** the consensus tester, a model.

**How it showed:** A user who added 1 window to 199 was charged for 200.

**Cause:** A part's whole blob was charged if any of its windows was new.

**Fix:** From feature level `RELEASE_0_5` it is charged in proportion to its new windows.

**Test:** `RunSharingTest.chargesAnOverlappingCommitOnlyForItsNewWindows`.

**Cost:** The stores still hold the whole blob, so its other windows count toward no user's quota.
