# A second restore adopted the state of the first from another host

- **Found by:** a tester, a model.
- **Symptom:** One host kept its directory from a rehearsal with the same backup. The restored cluster had the rehearsal's import and tokens.
- **Cause:** A seeded coordinator has no restore id until its token epoch, so it accepted any, and copied the longer log.
- **Fix:** Until its vote gate opens, it reports its seed time, which matches only later restore ids. The coordinators then ignore each other and log the cause, and the restore waits. A clock that is behind the earlier restore defeats this check.
- **Test:** `PeerReportsTest.seededCoordinatorIgnoresEarlierRestore`.
