# Baseline

The tag `baseline` is commit `52af5cdcfbd7159446d134083d30f7799ef80865`: the first on which a real
cluster runs the main job end to end. The demo and the real-process tests followed it within minutes,
but so did the first tuning, so the tag is on the last untuned commit.

The command uses only the CLI and HTTP, and works on that commit and later ones. It generates the
data, builds and starts a cluster on 8 cores, alternates with exact, preloaded Polars, and compares
every cell:

```sh
micromamba create -y -q -p .benchmark-env -c conda-forge python=3.12 polars pyarrow numpy &&
  .benchmark-env/bin/python benchmarks/main_job.py
```

100M rows, 8,000 instruments, worker heaps of 950 MB, `--warm-ups 3 --rounds 3`, on 8 vCPUs of a
32-vCPU AMD EPYC machine whose other 24 were busy. Seconds, median (range). All cells agreed.

| case | intraday | daily |
|---|---|---|
| Polars | 2.09 (2.04 to 2.12) | 1.03 (0.97 to 1.20) |
| no cached bars or results | 1.36 (1.35 to 1.44) | 0.87 (0.82 to 0.93) |
| another n, sharing stage 1 | 0.61 (0.57 to 0.64) | 0.32 (0.20 to 0.33) |
| cold, once | 6.6 | 4.8 |
| import, once | 34.9 | 27.6 |

A tiny run through HTTP took 0.050 (0.037 to 0.089), and a CLI call 1.04.

Use this commit only for timing. Later testing found wrong results in its engine for flows other than
these two ([evaluator](evaluator.md)), and later commits do not read its stored formats.
