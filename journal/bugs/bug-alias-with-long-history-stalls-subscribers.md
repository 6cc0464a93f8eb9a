# One move of an alias with a long history stopped its subscribers

- **Found by:** a tester (a model), on clients and connectors.
- **Symptom:** After a move of an alias with 250 moves, up to 100 of 100 subscribers received nothing more.
- **Cause:** At each move and connection, each subscriber resolved the version of every move, with several calls each. That outlasted the clients' 3 s of silence, and each reconnection added more work.
- **Fix:** A subscriber resolves only the versions from its own position on, and each once. Subscribers share the decoded history.
- **Test:** The bug's script, with 250 moves and 100 subscribers. `VersionResultsIT.subscriberOfALongHistoryResolvesOnlyTheVersionsFromItsStart` checks the windows, but not the time, so it also passes without the fix.
- **Cost:** None. Each subscriber still fetches the alias's whole entry for each window.
