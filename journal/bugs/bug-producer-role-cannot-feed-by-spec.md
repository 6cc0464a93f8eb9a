# The role `producer` could not feed by a specification

- **Found by:** a tester, a model.
- **Symptom:** `feed send --spec` failed for lack of the permission `READ`.
- **Cause:** The command listed the specifications through the route of readers.
- **Fix:** It gets them with the feed's schema, which needs only `FEED`.
- **Test:** `SourceSpecIT.feedsByASpecificationWithoutTheReadPermission`.
- **Cost:** None.
