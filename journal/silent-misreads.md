# Files that were misread silently

A tester, a model, found six kinds of valid files that gave wrong rows without an error. Each rule below lives in the readers
or the column mapping, so imports, feeds and Kafka sources share it. `MisreadTest` has the cases; 36 of its 44 failed before, and the
others show what must still be accepted.

| Misread | Rule | Rejected options |
|---|---|---|
| A bid `p` landed in the ask column `P` | Names of one letter keep their case. Spellings that one file has stay apart in the whole import. Any other merge gets a note, now in feeds and Kafka too | Exact names everywhere would split `Close` and `close`, which histories and feeds often mix. A note alone still stores the wrong value |
| A trade was known at midnight, because its time column was `TIME_M` | Clock times beside event dates are refused under any name, and numbers under the name of a time | A longer list of names misses the next vendor. Numbers under any name would refuse volumes. A lone `1:10` is a split's ratio |
| `--null-value C` erased the ticker `C` | A marker that can be a code does not apply to strings; `--column-null-value` names a column. `NA` in a string column is refused, because numbers do not need that flag | Exempting strings from every marker would change the result of `--null-value '?'` silently. `--null-value COLUMN=TEXT` cannot report a misspelled column, because a marker may contain `=` |
| All partitions of a table got the key `part-0` | Partition directories are columns if a role or flag names them, and are part of the file's id. `--key-from-filename` refuses names that are no keys | Reading every `name=value` directory would add columns from paths such as `run=3/`, and change existing datasets |
| 9223372036854775807 became a price | The limits of number types are refused until `--null-value` or `--type` decides | Making them null would lose real ids and counters |
| `#N/A N/A` made a numeric column text | More markers are null among numbers. Amounts beside up to three unknown words are numeric, so the words are refused with the remedy | Treating a quoted `""` or `-` as untyped would lose the values of real text columns |

While reading the code, two more cases of these kinds appeared. Two partitions with equal bytes counted as one file, so the second
was skipped. A limit of int64 among fractions made the whole column text.

## What remains

- A first file or Kafka record that has only unknown markers, `""` or `-` as JSON strings still creates a string column.
- A feed checks a time column only when it is new, so one that starts with `00:00:00` is not refused later.
- Files such as `ACME/prices.csv` and `BOLT/prices.csv` still get one key if each is imported on its own.
- A limit of 32 bits in a batch of one row has no neighbors, so a counter that passes it there is refused until it has its `--type`.
