"""A plug-in that throws for a value that is not positive, and prices for it."""

import subprocess
from datetime import UTC, datetime, timedelta
from pathlib import Path

from harness import Cluster

OPERATOR = """import io.fenceline.spi.*;
@Operator(name = "ts_geometric_mean")
public final class GeometricMean implements TimeSeriesOperator {
  public double computeValue(double[][] arguments, double[] options) {
    double sum = 0;
    for (double x : arguments[0]) {
      if (!(x > 0)) throw new IllegalArgumentException("x=" + x + " must be positive");
      sum += Math.log(x);
    }
    return Math.exp(sum / arguments[0].length);
  }
}
"""
HEADER = "input prices\nplugin means\nbar 1h\n"


def load_inputs(cluster: Cluster, min_volume: int) -> None:
    """Every one of 300 keys has a positive price in every bar."""
    jdk_directory = Path(f"/proc/{cluster.get_process_id('worker-1')}/exe").readlink().parent
    class_directory, jar_file = cluster.directory / "classes", cluster.directory / "means.jar"
    source_file = cluster.write_file("GeometricMean.java", OPERATOR)
    subprocess.run(
        [jdk_directory / "javac", "-cp", "lib/*:spi/target/*", "-d", class_directory, source_file],
        check=True,
    )
    subprocess.run([jdk_directory / "jar", "cf", jar_file, "-C", class_directory, "."], check=True)
    cluster.run_command("plugin", "add", "means", jar_file)
    times = [datetime(2024, 1, 1, tzinfo=UTC) + timedelta(hours=hour) for hour in range(1, 500)]
    rows = "".join(
        f"K{key},{time:%FT%TZ},{key + 1},{key + min_volume}\n"
        for time in times
        for key in range(300)
    )
    cluster.run_command(
        "import",
        "prices",
        cluster.write_file("prices.csv", "symbol,event_time,price,volume\n" + rows),
        "--known-delay",
        "0s",
    )
    cluster.run_command("snapshot", "seal")
