# Columns of amounts became strings

- **Found by:** a tester, a model.
- **Symptom:** A quoted `N/A`, or one large amount ending in `.00`, changed a column's type.
- **Cause:** The fixes of quoted strings and scaled ids let one cell decide.
- **Fix:** Only quoted digits mark a quoted column, and a zero fraction marks an id only if no cell has a real one.
- **Test:** `CellTypeImportTest.amountsStayNumbers`.
- **Cost:** None.
