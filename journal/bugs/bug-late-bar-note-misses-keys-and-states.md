# The note on late bars missed selected keys and bars inside a window

- **Found by:** the engine tester, a model, by reading.
- **Symptom:** A weekly state summed 11 instead of 14, and an input with `keys` lost a bar, without the promised note.
- **Cause:** The check took the first record of any key, in each window's last bar only.
- **Fix:** It reads only the selected keys, and every bar of an input that a state or `first_release` reads.
- **Test:** `RunDefaultsIT.notesALateBarOfTheSelectedKeys` and `notesALateBarThatAStateMissesInsideAWindow`.
- **Cost:** The first submission with a new list of `keys` makes the gateway read the range's segments, up to 1 GiB.
