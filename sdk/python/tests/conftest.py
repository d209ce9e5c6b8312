import json
import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

import keelson


@pytest.fixture(scope="session")
def binary(tmp_path_factory: pytest.TempPathFactory) -> str:
    """HARNESS_BINARY names an executable to use instead of a new build."""
    if path := os.environ.get("HARNESS_BINARY"):
        return path
    path = str(tmp_path_factory.mktemp("bin") / "keelson")
    command = ["go", "build", "-buildvcs=false", "-o", path, "./cmd/keelson"]
    subprocess.run(command, cwd=Path(__file__).parents[3], check=True)
    return path


@dataclass
class Cluster:
    binary: str
    endpoints: list[str]
    native_endpoints: list[str]
    node_pids: list[int]

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.binary, *arguments, "--endpoints", ",".join(self.native_endpoints)], check=True)


@pytest.fixture(scope="module")
def cluster(binary: str, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    shape = ["--nodes=3", "--racks=3", "--managers=1", "--workers=1", "--partitions=4"]
    command = [binary, "dev", "--json", "--base-port=0", f"--data-dir={tmp_path_factory.mktemp('cluster')}", *shape]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout
            cluster_file = Path(json.loads(process.stdout.readline())["cluster_file"])
            nodes = [entry for entry in json.loads(cluster_file.read_text())["processes"] if entry["role"] == "node"]
            yield Cluster(binary, *([node[key] for node in nodes] for key in ("http_address", "address", "pid")))
        finally:
            process.terminate()


@pytest.fixture
def client(cluster: Cluster) -> Iterator[keelson.Client]:
    with keelson.Client(cluster.endpoints, timeout_seconds=60) as client:
        yield client
