"""Installs the release artifacts outside the checkout, and runs the tutorial on them."""

import os
import re
import subprocess
import sys
import tarfile

import pytest
from local_cluster import ROOT, start_cluster


@pytest.fixture(scope="module")
def release_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    subprocess.check_call([ROOT / "bin/package", directory])
    [archive_file] = directory.glob("*.tar.gz")
    with tarfile.open(archive_file) as archive:
        archive.extractall(directory, filter="data")
    return directory / archive_file.name.removesuffix(".tar.gz")


@pytest.fixture(scope="module")
def release_cluster(release_directory):
    executable = release_directory / "bin/fenceline"
    with start_cluster(
        release_directory.parent / "cluster", "--workers=2", executable=executable
    ) as cluster:
        yield cluster


def test_readme_names_only_scripts_of_the_archive(release_directory):
    readme = (release_directory / "README.md").read_text()

    assert set(re.findall(r"bin/[\w.-]+", readme)) == {"bin/fenceline"}
    assert "Maven" not in readme


def run_launcher(release_directory, command, java_options=""):
    return subprocess.run(
        [release_directory / "bin/fenceline", *command.split()],
        env=os.environ | {"FENCELINE_JAVA_OPTIONS": java_options},
        capture_output=True,
        text=True,
        check=True,
    )


@pytest.mark.parametrize("command", ["runs --help", "results --help", "cluster up --help"])
def test_startup_cache_serves_each_class_path(release_directory, command):
    # With this option, the JVM fails unless it can use the cache.
    result = run_launcher(release_directory, command, "-XX:AOTMode=on")

    assert result.stdout.startswith("Usage: fenceline " + command.removesuffix(" --help"))
    assert list(release_directory.glob("lib/*.aot"))


def test_command_ignores_a_truncated_startup_cache(release_directory):
    expected = run_launcher(release_directory, "runs --help").stdout
    [cache_file] = release_directory.glob("lib/*.aot")
    content = cache_file.read_bytes()
    cache_file.write_bytes(content[: len(content) // 2])
    try:
        result = run_launcher(release_directory, "runs --help")
    finally:
        cache_file.write_bytes(content)

    assert (result.stdout, result.stderr) == (expected, "")


def test_archive_runs_the_main_job(release_directory, release_cluster, tmp_path):
    release_cluster.run_cli("generate", tmp_path)
    release_cluster.run_cli("import", "trades", tmp_path / "trades.csv")
    release_cluster.run_cli("snapshot", "seal")

    release_cluster.run_cli("run", release_directory / "examples/tutorial/momentum.flow")

    lines = release_cluster.run_cli("results", "get", "momentum@1").splitlines()
    assert lines[0] == "window_end,as_of,key,volatility,rank"
    assert len(lines) > 4_000

    summary = subprocess.check_output(
        [sys.executable, release_directory / "examples/tutorial/sweep.py"],
        env=os.environ | {"FENCELINE_CONFIG": str(release_cluster.config_file)},
        text=True,
    )
    assert "correlation_n2" in summary
    assert "NaN" not in summary


@pytest.mark.parametrize("source", ["wheel", "git"])
def test_installed_client_runs_the_tutorial(release_directory, release_cluster, tmp_path, source):
    if source == "git" and not (ROOT / ".git").exists():
        pytest.skip("The checkout has no git repository")
    [wheel_file] = release_directory.parent.glob("*.whl")
    requirement = wheel_file if source == "wheel" else f"git+{ROOT.as_uri()}#subdirectory=python"
    pip_options = [
        "--quiet",
        "--no-deps",
        "--no-build-isolation",
        "--no-index",
        "--target",
        tmp_path / "site",
    ]
    subprocess.check_call([sys.executable, "-m", "pip", "install", *pip_options, requirement])
    environment = os.environ | {
        "PYTHONPATH": str(tmp_path / "site"),
        "FENCELINE_CONFIG": str(release_cluster.config_file),
    }

    output = subprocess.check_output(
        [sys.executable, release_directory / "examples/tutorial/tutorial.py"],
        cwd=tmp_path,
        env=environment,
        text=True,
    )

    assert (tmp_path / "site/fenceline/py.typed").exists()
    assert (tmp_path / "backtest.png").read_bytes().startswith(b"\x89PNG")
    assert output.count(" rows, hash ") == 6
