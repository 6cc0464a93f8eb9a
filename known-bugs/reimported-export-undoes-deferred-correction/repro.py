"""Imports a dataset's own unchanged export after a correction, under a stream."""

import sys

sys.path.insert(0, "known-bugs")
from harness import IS_CONTROL, Cluster, check_promise, run_reproduction, wait_until


def main() -> None:
    with Cluster() as cluster:

        def import_price(dataset: str, known_day: int, price: int) -> None:
            text = "symbol,event_time,known_time,x\n"
            text += f"A,2024-01-02T00:00:00Z,2024-01-0{known_day}T10:00:00Z,{price}\n"
            cluster.run_command(
                "import",
                dataset,
                cluster.write_file("delivery.csv", text),
                "--repeats",
                "revisions",
            )
            cluster.run_command("snapshot", "seal", dataset)

        import_price("prices", 2, 100)
        import_price("ticks", 2, 1)
        if not IS_CONTROL:
            cluster.run_command("dataset", "open", "ticks")
            text = "input prices\ninput ticks\nbar 1s\n"
            text += "output y = latest(prices.x, 3650d)\noutput z = last(ticks.x)\n"
            run_id = cluster.run_command(
                "live", "start", cluster.write_file("risk.flow", text)
            ).strip()
            wait_until(
                lambda: cluster.send_request(f"runs/{run_id}")["published_window_count"],
                60,
                "a window",
            )
        import_price("prices", 3, 999)
        export = cluster.directory / "export.parquet"
        cluster.run_command("dataset", "export", "prices", "-o", export)
        import_price("prices", 4, 101)
        result = cluster.try_command("import", "prices", export)
        history = cluster.run_command("dataset", "history", "prices", "--key", "A")
        prices = [float(line.split(",")[-1]) for line in history.splitlines()[1:]]
        check_promise(
            prices == [100, 999, 101],
            f"the versions are {prices}; the import printed: {result.stderr}",
        )


run_reproduction(main)
