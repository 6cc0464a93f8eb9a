# A boolean, float32 or JSON float in a key is spelled differently by format

- **Found by:** the tester of the cell-type fixes, a model.
- **Symptom:** `A:True` and `A:true`, or `A:10001` and `A:10001.0`, became two instruments.
- **Cause:** Text keeps its spelling, and typed cells have Java's.
- **Fix:** `KeySpellingCheck` refuses a new key with the normalized spelling of a stored one, in imports, feeds and Kafka sources. No key is respelled. Two spellings in one file or batch count as two keys, because an export can have both. The check is repeated after [a concurrent write](bug-concurrent-feeds-split-key-spelling.md).
- **Test:** `KeySpellingIT`, `KeyIndexTest`, `KafkaIT.stopsAtAnotherSpellingOfAKey` and `RepeatedRowsIT.refusesAKeyThatAConcurrentImportSpelledDifferently`.
- **Cost:** A batch with numbers, booleans or times in its keys makes one more catalog query. If the dataset has spellings like `700.0`, a gateway's first new key reads the keys of every segment, and waits while the bucket is down; beyond 1.5 million hashes, every new key does. A dataset from 0.4.0 is read once.
