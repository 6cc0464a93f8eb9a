# A column named `in_session` was ignored

**Found by:** the engine tester, a model.

**How it showed:** A flow read 1 in place of the stored values.

**Cause:** `RecordLowering` chose the built-in column without regard to the schema.

**Fix:** Language version 4 reads the column in a flow without a calendar, and refuses the ambiguous name in one with a calendar.

**Test:** `LanguageVersionTest.readsAColumnNamedInSessionUnlessTheNameIsAmbiguous`.

**Cost:** Such flows get a new id or a compile error.
