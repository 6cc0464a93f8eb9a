# `feed send -` holds complete rows while each write to its pipe ends inside a line

- **Found by:** the clients tester, a model
- **Trigger:** plain use. `handler | fenceline feed send D -`, where the handler writes blocks of 4,096 bytes, as C's stdio does on a pipe.
- **Symptom:** 0 of the 2,997 complete rows of 30 blocks are sent, 10 to 25 s after they arrived. They wait until a block happens to end at a line end, or for 1 MiB, so they get late known times and miss their live windows.
- **Cause:** The reader took available input for a complete line, and then blocked with earlier rows unsent.
- **Fix:** It reads only while it has no complete row. It now follows the file reader's rule for quotes, keeps line ends in quoted values, and decodes a header that no row follows.
- **Test:** `TextBlockReaderTest`.
- **Cost:** None.
