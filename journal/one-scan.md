# One scan for the series that read the same rows

## Problem

The desk's 11 series were four scans: `previous` and `latest` on quotes, `asof` from trades to quotes, a mean of quotes, and sums of trades. Three of them loaded each key's quotes, for
every new bar, revision and lookback. Loads were half of a host's CPU time, mostly in cache misses. Three series also evaluated the same `asof`, and two the same `previous`.

**Roofline.** A partition's lookback is 25 million rows. Decoding six columns at 2 ns a value and evaluating eight series at 5 ns a row would take 1.3 s.

## Options

| option | outcome |
|---|---|
| One scan for each input | Not built. The join would still load the quotes again |
| A cache of loaded rows beneath separate scans | Not built. Each scan would still build its table, decode its columns and keep its own parts |
| **A scan takes the series whose inputs, reach and horizon it covers** | `KeyAggregator` accepts aggregates of several inputs. A revision is emitted only for the series that read the changed dataset, or the trades' sums would get one for each revised quote |
| **Equal first joins are evaluated once for a load** | It applies to batch runs too |
| Huge pages for the hosts' records | 83 and 524 ms a second against 74 and 521, so no gain. Removed |

One thread folded one partition from prepared batches, with five advances a step. The three variants ran at the same time on a saturated machine, three times, so only their ratios mean much.
The checksums of their first releases were equal.

| variant | lookback, CPU-s | steady, ms a second | in the burst |
|---|---|---|---|
| before | 13.2; 13.5; 12.2 | 186; 185; 158 | 1,307; 1,316; 986 |
| one scan | 11.2; 10.1; 10.0 | 165; 111; 117 | 1,005; 799; 722 |
| and shared joins | 9.1; 9.3; 9.3 | 150; 99; 110 | 984; 729; 703 |

With less other work on the machine, the lookback took 4.3 s instead of 8.0, and a steady second 74 ms instead of 139.

One host of each partition now folds all past steps, since two would each load the quotes. A scan has up to eight shards instead of four, because it is the only one.

## What is left

Revisions are 55% of the rest, and half of that is the search of every later segment for a key's rows. A key's new bar costs a few microseconds whatever its rows, because
aggregates with a timeline fold one key at a time.
