# Some rows that 0.4.0 stored cannot be told from ordinary rows

- **Found by:** a model, while fixing [deferred rows](bug-upgrade-misorders-correction-of-deferred-row.md) and [assigned ids](bug-assigned-record-id-replaces-imported-record.md).
- **Symptom:** A backfill could be stored as the older version or stay hidden, and a new record could count as a repeat or a revision.
- **Cause:** In each case, two histories left equal rows and need different outcomes. Release 0.5.0 assumed the more common one, so as not to stop it.
- **Fix:** Each case is refused with its remedies.

| What 0.4.0 did not record | 0.5.0 assumed | Now refused |
|---|---|---|
| That `--missing-columns keep` copied a value | The file stated it | A row that changes a column which the next revision left unchanged, with or without that flag |
| The range of deferred rows, once a later hold replaced it, or an opening or revert deleted it | No row was deferred there | A differing version before any row with a clock's time, unless the dataset never had a hold |
| A deferred row's known time in its file | An equal row is its repeat | An equal separate record. An equal revision is stored, which is right in either order |
| Which ids it assigned | A row with such an id is a revision | That row, in imports and feeds, unless `--repeats revisions` is stated |

- **Deleted:** Matching by value, and the two rules that corrected it for restored values and backfills.
- **Test:** `RepeatRulesTest.refusesACompleteVintageThatALegacyCopyWouldHide`, `refusesEveryRowWhoseOrderAmongLegacyVersionsIsUnknown` and `refusesARecordThatEqualsALegacyRowWhichWasKnownLater`, and the two tests of `FeedRepeatIT` that name an earlier release.
- **Cost:** Most backfills between two vintages of 0.4.0 need `--missing-columns null`. A cumulative file that repeats differing deferred versions is refused. A feed's first late row with an id costs one catalog read on each gateway. Under `--repeats records`, one whose id is below the dataset's row count at the upgrade also reads segments.
- **Undone reverts:** The upgrade recorded only the current generation's row count, so the rows that returned when a revert of 0.4.0 was undone counted as ordinary ones. The catalog now follows the reverts' targets back to a generation that precedes a revert of 0.4.0, which it knows by its missing saved settings. Taking the greatest row count of all generations was rejected, because it would also cover unmarked rows of 0.5.0. `RevertedGenerationsTest.countsLegacyRowsThatReturnWhenALegacyRevertIsUndone` covers it.
- **Still assumed:** A known time at the first or last nanosecond of a second is the file's own. That misjudges about 2 in a billion deferred times.
