# Pages of the manual contradicted each other

Found by a model that listed the manual's promises. Where the system could meet the stronger statement, it now does. Otherwise the page was corrected.

| Statement | Outcome |
|---|---|
| A revoked token never becomes valid again | Met: a restore or forced recovery voids users' tokens by default |
| `sum` is exact | Already met, also if a partial sum overflows (`FoldTest.sumIsExactIfOnlyAPartialSumOverflows`). The language page now excepts it |
| Exactly once, whichever nodes fail | No system keeps a result whose every copy is lost, or publishes without a quorum. It is at most once always, and exactly once under the stated assumptions |
| Every byte has 3 copies | Copies are in distinct failure domains, so there cannot be more copies than domains. Writing 2 during an outage keeps feeds running, and repair adds the third |
| A majority continues | A restarted coordinator cannot tell an old disk from its own, so it needs its peers before it votes |
| `FencelineNoQuorum` with a `reader` token | Without a catalog, a gateway cannot know that a token is not revoked. `FencelineUnreachable`, which is as severe, fires instead |
| An import keeps its file's known times | A known time that a stream has passed would change a published window, so that row becomes known at its import |
| Output only through a commit | True of tasks. A preview stages and publishes nothing |
| A stream stops only if its flow fails or crashes workers | A coordinator cannot tell a crash from another loss of a lease, so it counts both |
| No expression reads a later bar | None reads beyond the window's end. `adjustment_factor` reads later bars of the lookback |
| An export can be imported again | Not the trees of a model of over 25,000 nodes, whose files must be added again |
| A date is midnight UTC | A known time is the end of its date, so that it is never too early |
| Complete listings, windows outside a calendar, the calendars of a feed, sealed known times | The pages were imprecise, and now state what the code does |
