# Leads on flows and operations that lose nothing

Testers, who are models, suspected these from reading. The outcomes below are from reading too, unless they name a test.

| Lead | Outcome |
|---|---|
| A run over a superseded generation has the id of no stored snapshot | The id is the hash of what the run read. A request for it gets `NOT_FOUND`, never other rows |
| An alias input takes a move that applies only in the future | The manual defines an input as the alias's newest version at submission. Hindsight depends on when the move was set, which the note uses |
| `runs retry` does not register its stream | `FlowRegistry.resolveRun` now looks for a running stream of the version |
| Paced replays and upstream streams are outside `max_live_streams` | A replay counts toward `max_active_runs`. An upstream stream lasts only as long as an admitted reader |
| Calendar changes were not tested with a restore | Closures and fixed sessions survive it: `RestoredWorkIT.keepsClosuresAndVerifiesEarlierRuns` |
