"""A plug-in never returns for a key that the filter discards. Only a replay then fails."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from harness import IS_CONTROL, Cluster, check_promise, run_jdk_tool, run_reproduction

OPERATOR = """
import io.fenceline.spi.*;

@Operator(name = "factorial", arguments = "x")
public final class Factorial implements TimeSeriesOperator {
  @Override
  public double computeValue(double[][] arguments, double[] options) {
    double product = 1;
    for (double n = arguments[0][0]; n != 0; n--) {
      product *= n;
    }
    return product;
  }
}
"""
FLOW = """
input t
plugin example
bar 1d
let x = last(t.x)
output y = factorial(x, 1)
filter x > 0
"""


def main() -> None:
    with Cluster("--coordinators", 1, "--stores", 1, "--gate-shards", 1) as cluster:
        classes, jar = cluster.directory / "classes", cluster.directory / "example.jar"
        source = cluster.write_file("Factorial.java", OPERATOR)
        run_jdk_tool("javac", "-cp", "target/launcher/cli/*", "-d", classes, source)
        run_jdk_tool("jar", "cf", jar, "-C", classes, ".")
        cluster.run_command("plugin", "add", "example", jar)
        time = "2024-01-02T12:00:00Z"
        rows = f"symbol,event_time,known_time,x\nA,{time},{time},3\n"
        rows += f"B,{time},{time},{0 if IS_CONTROL else -1}\n"
        cluster.run_command("import", "t", cluster.write_file("t.csv", rows))
        cluster.run_command("snapshot", "seal", "--frontier", "2024-01-03T00:00:00Z")

        flow = cluster.write_file("f.flow", FLOW)
        for mode in ("batch", "replay"):
            result = cluster.try_command("run", flow, "--mode", mode)
            check_promise(result.returncode == 0, f"mode={mode} gives: {result.stderr[-300:]}")


run_reproduction(main)
