# Where the main job's time goes

Each section is the whole desk on one machine with 32 vCPUs and 128 GiB, after a large change:
`DeskBenchmark --warm-up 60 --seconds 50 --drain 20 --no-check`, with its faults. [Scale-out](scale-out.md) has the trials on
separate machines.

## The limit

These are estimates from measured rates: 1,500 MB/s of direct writes, 0.36 ms for a megabyte over loopback, 0.59 ms for its
SHA-256, and the CPU floors of release 0.5.0's profile, which count each input byte once and the arithmetic in its released
order. A run's limit is its CPU floor over 32 cores, plus three copies of its result on the one disk, plus one hashed
download, plus four syncs of an assumed 1 ms in series: submission, grant, staging and commit.

| class | CPU floor, core-s | result, MB | limit, s | target, s |
|---|---:|---:|---:|---:|
| interactive, mean | 0.05 | 11 | 0.04 | 0.15 at p50 |
| interactive, largest | 0.14 | 30 | 0.10 | 0.75 at p99 |
| sweep of 200 | 4 | 20 | 0.19 | 8 |
| risk, mean | 0.68 | 160 | 0.50 | 4 for the slowest |
| minute, mean | 0.23 | 27 | 0.09 | 3 for the slowest |
| large, mean | 3.7 | 99 | 0.41 | 20 for the slowest |

A run that loses its worker also waits about 0.3 s for the failure's detection. Together, the batch classes need 0.6 vCPUs
and a sixth of the disk, so at the limit they would rarely wait for each other.

## 90ce4238: before the staged executor

Seeds 301, 302 and 303 ran in that order on a new machine, with a steal of 0.6%, 0% and 0%. No run failed. Times are
seconds, and paths milliseconds. Each cell has seeds 301 and 302; the details of seed 303 were not kept.

| class | p50 | slowest | limit | half of the tasks had ended | 90% | the last | largest parts of the mean path, seed 302 |
|---|---|---|---:|---|---|---|---|
| interactive | 0.39; 0.23 | 2.97; 1.37 | 0.04 | 0.41; 0.16 | 0.46; 0.21 | 0.46; 0.21 | evaluation 65, cores 47, download 42, submission 27, fsync 19, inputs 19 |
| sweep | one only | 42.6; 8.8 | 0.19 | 12.6; 5.0 | 41.6; 8.1 | 42.0; 8.5 | queue 7,753, throttle 480, submission 309 |
| risk | 2.6; 1.8 | 18.5; 13.7 | 0.50 | 4.8; 3.8 | 7.4; 4.7 | 7.7; 4.7 | throttle 2,647, evaluation 1,074, queue 349, cores 336, download 315 |
| minute | 0.89; 0.66 | 10.4; 5.7 | 0.09 | 1.5; 0.52 | 1.7; 0.81 | 1.8; 0.82 | throttle 266, lost 179, inputs 128, submission 100, cores 79, evaluation 77 |
| large | 41; 13 | 58; 17 | 0.41 | 21.6; 9.7 | 38.1; 11.7 | 38.1; 11.7 | evaluation 6,044, memory 1,910, throttle 1,771, cores 896, pause 555 |

The tasks' times are means over a class's runs, from the submission. The interactive p99 was 2.20, 1.06 and 1.15 s, and 1.89 s pooled.

| phase of an interactive run | middle half, seeds 301; 302; 303 | slowest 1% |
|---|---|---|
| whole wait | 418; 235; 253 | 2,586; 1,218; 1,180 |
| computing: evaluation | 72; 55; 57 | 555; 223; 332 |
| sending: download | 55; 40; 45 | 154; 80; 73 |
| on disk: the stores' fsync | 45; 13; 11 | 487; 118; 100 |
| waiting for a core | 69; 36; 38 | 99; 36; 225 |
| waiting for the coordinators: queue and dispatch | 69; 23; 19 | 872; 275; 183 |
| commit | 19; under 8; under 8 | 90; 222; 43 |
| submission | 32; 28; 29 | 32; 34; 28 |
| waiting for inputs | 28; 17; 24 | 113; 22; 37 |
| pauses, and attempts lost to faults | 14; under 8; 10 | 52; 189; 145 |

| seed | user | kernel | waiting for the disk | idle | disk busy | written, MB/s | sent, MB/s | cores of workers; stores; gateways; coordinators |
|---|---|---|---|---|---|---|---|---|
| 301 | 68% | 11% | 5% | 16% | 66% | 415 | 772 | 18.0; 2.5; 1.8; 1.8 |
| 302 | 55% | 7% | 2% | 35% | 41% | 365 | 659 | 14.0; 2.1; 1.5; 1.5 |
| 303 | 58% | 7% | 2% | 33% | 43% | 368 | 683 | 14.7; 2.1; 1.6; 1.5 |

**Why the last were last.**

- Long runs have hardly any tail: their last task ends within 0.5 s of the 90th percentile. They wait. A sweep spends 88 to 97% of
  its time in the queue and a risk run up to half throttled, although a third of the machine is idle in seeds 302 and 303.
- In seed 302, three of the four slowest interactive runs were due within one second, at 38 s, and waited for commits and
  dispatch. That is one stall of a shard or the disk, and not more work.
- In seed 301, the four slowest were due in the first 3.4 s, before any fault, and waited for fsync, dispatch and the queue.
  The first trial on a new machine has been the worst each time. It uses 20% more CPU time, and its disk is busy 60%
  longer for 13% more bytes. A probe on such a machine took 1.4 ms to touch a new megabyte, against 0.05 for a reused one.
- The slowest runs also evaluate 4 to 8 times as long as the typical one.

**What follows.** A typical run takes 6 times its limit and the slowest 1% take 12 to 26 times theirs. The nodes use
19 to 24 cores, of which the live load needs 3, against a batch floor of 0.6. So each run must get less to do: the staged executor, one warm-up and the result path. Long runs wait
beside idle cores, which is a fault of the host's budget. The interactive tail needs the stalls removed.

## With a third of the CPU time stolen

One trial of 10809c04 with seed 301 ran on a machine whose steal was 35%. Interactive runs took 0.64 s at p50 and 2.1 s at p99, and
no stream failed. But the sweep, all six large runs and nine risk runs were unread at the deadline. Blocks of long runs took 8 to 11 s
on average for under 0.1 s of evaluation, and a stream's first window took 35 s.
