"""Records the classes that starting nodes load in a class data sharing archive of the JVM."""

import os
import re
import subprocess
import tempfile
from pathlib import Path


def run_command(*arguments: str | Path, node_options: str = "") -> None:
    """Prints the command's output only if it fails."""
    environment = os.environ | {"FENCELINE_NODE_JAVA_OPTIONS": node_options}
    result = subprocess.run(arguments, env=environment, capture_output=True, text=True)
    if result.returncode:
        print(result.stdout, result.stderr)
    result.check_returncode()


def list_loaded_classes() -> list[str]:
    """Starts and stops a cluster, and returns the merged class lists of its nodes."""
    with tempfile.TemporaryDirectory(prefix="fenceline-archive-") as directory:
        directory_option = f"--dir={directory}/cluster"
        try:
            run_command(
                *("bin/fenceline", "cluster", "up", directory_option),
                *("--workers=1", "--stores=1", "--gate-shards=1"),
                node_options=f"-XX:DumpLoadedClassList={directory}/%p.list -XX:TieredStopAtLevel=1",
            )
        finally:
            run_command("bin/fenceline", "cluster", "down", directory_option)
        # Ids are local to one list. Only classes of custom loaders, which have a source, need them.
        lines = (
            re.sub(r" id: \d+$", "", line)
            for file in Path(directory).glob("*.list")
            for line in file.read_text().split("\n")[:-1]
            if " source: " not in line and not line.startswith("@cp ")
        )
        return list(dict.fromkeys(lines))


def record_node_archive(output_directory: Path) -> Path:
    """Returns a file with the JVM options that use the archive, one on each line."""
    class_list_file = output_directory / "nodes.classlist"
    class_list_file.write_text("\n".join(list_loaded_classes()) + "\n")
    jar_files = sorted(Path("target/launcher/cli").absolute().glob("*.jar"))
    class_path = os.pathsep.join(map(str, jar_files))
    archive_option = f"-XX:SharedArchiveFile={output_directory / 'nodes.jsa'}"
    run_command(
        Path(os.environ["JAVA_HOME"], "bin", "java"),
        *("-Xshare:dump", archive_option, f"-XX:SharedClassListFile={class_list_file}"),
        *("--add-modules=jdk.incubator.vector", "-cp", class_path),
    )
    # The archived jars must come first. The last entry has the fault agent.
    node_class_path = f"{class_path}{os.pathsep}{Path('testing/target/classes').absolute()}"
    options_file = output_directory / "node-options.txt"
    options_file.write_text(f"{archive_option}\n-Xlog:cds=off,aot=off\n-cp\n{node_class_path}\n")
    return options_file
