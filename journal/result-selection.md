# Selecting outputs and the newest window

## Problem

A reader of one feature downloaded all outputs of its flow. `latest_window_count` needed a run id, so a trading system that knows only an alias had to subscribe from the stream's start.

## Outputs

| Option | Outcome |
|---|---|
| Decode every column, and drop the others | Not built. Decoding and allocation would still grow with the flow |
| **Skip the other columns of each chunk** | Chosen. A column's size follows from its tag, bitmap and width, so no format changes |
| Fetch only the selected columns from the stores | Not built. A checksum covers a whole chunk, so it needs a new result format. The gateway still reads all columns' bytes |

One of 70 outputs over 500 keys and 123,000 rows, with `to_arrow()` in Python, 8 times each in turn. The cluster and the client shared 16 vCPUs at a load average of about 80.

| Selection | Table | Time |
|---|---|---|
| all outputs | 72.9 MB | 141 to 169 ms |
| one output | 3.9 MB | 42 to 51 ms |

## The newest window

The gateway rewrites such a request to explicit times, so the rules for gaps and access apply to exactly those windows. My first version checked access to every version that an alias has ever had, and would have refused a reader of only the current one.

A version often has an old backtest and then a stream. Starting at the backtest's last window would fail at the gap, so the subscription starts with the stream, and the view is empty until its first window.

A view throws once its subscription has failed. Returning the last window instead would let a program trade on a stream that is dead, or that it may no longer read. An outage shows only in the age for up to 5 minutes, while the subscription resumes.

| Read of 500 keys of a 1 s stream, by alias, in Python | p50 | p99 | Count |
|---|---|---|---|
| `read_latest()`, its `values` and its `age` | 16 µs | 37 µs | 5,000, of which the slowest took 2.6 ms |
| a download with `latest_window_count=1` | 25 ms | 75 ms | 200 |

These ran on the same busy host. The Java view reads two volatile fields, and was not timed.
