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

## Misreads across batches

The rules above judge one sample, so five cases stayed silent. Their 12 test cases failed before.

| Misread | Rule | Rejected options |
|---|---|---|
| A first record with `withheld` or `""` made a string column, and later prices became text | The first record cannot show it, so the later amounts are refused. A JSON number with a fraction is enough. Untyped cells need two different fractions, so that a code such as `1.1` in a batch of one row stops no feed | Refusing a first `""` would stop most sources with an optional text field. The stored values would be better evidence, but `feed send` decodes in the client |
| A time column that started with `00:00:00` was not checked again | A feed checks every batch of plain dates, and every batch until its first time of day. An import checks the columns of zeros in each chunk | Checking every batch of midnights would stop a feed of hourly bars with a column such as `last_trade_time` once a day |
| `ACME/prices.csv` and `BOLT/prices.csv` got one key in separate imports | An import of one key records its path, and later ones compare it. Common names of tables are refused at once, which covers feeds | Refusing any other directory would break scripts that download `ACME.csv` into temporary directories |
| Quoted prices in the export's layout became strings | The layout includes the spelling of the event time, and amounts get a note | Refusing them would break the rule that every export imports without flags |
| `t.p` in a flow read the column `P` | Language version 5 shares the importer's rule for names of one letter | |

## Found by an independent tester

A model imported 81 variants of these files, and sent 996 random exports through a round trip. Two variants were misread.

| Misread | Rule | Rejected options |
|---|---|---|
| Dates beside full timestamps, such as `2024-01-02 09:30:00`, gave trades at midnight | Refused if most timestamps are on their rows' dates, and the file has no known times | Refusing any timestamp would stop files with an expiry or a download time |
| `9.22337E+18`, as a spreadsheet or `%g` writes the limit of int64, became a price | The 64-bit limits have the tolerance of the float limits | `2.14748E+09` stays a number, because real amounts have that size |

## What cannot be fixed

In each case two valid inputs with different meanings have the same bytes. [Specifications](source-specs.md) store only flags, so they do not decide these: the first, second and fourth were reproduced with one. But a remedy is then needed only once.

- A file that is byte for byte an export of the strings `"9.5"` gets a string column, with a note. Strings lose nothing, and a flow that computes with them does not compile.
- Integers after unknown markers stay text, because `I`, `4` and `7` are also trade conditions. A single JSON string such as `"9.5"` stays text with a note.
- `prices.csv`, named without a directory, gets the key `prices`, because the gateway sees nothing else.
- In Kafka, a feed whose dates are written as midnights is not checked again for times of day, because its batch equals one of real midnights.
- A limit of 32 bits in a batch of one row has no neighbors, so a counter that passes it there is refused until it has its `--type`.
