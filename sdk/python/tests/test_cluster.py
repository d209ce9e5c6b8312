"""The client and the worker on a cluster of real processes."""

import contextlib
import ctypes
import os
import re
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import Cluster

import keelson

TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def run_worker(cluster: Cluster, **options: Any) -> Iterator[None]:
    worker = keelson.Worker(cluster.endpoints, **options)
    with ThreadPoolExecutor() as executor:
        running = executor.submit(worker.run)
        try:
            yield
        finally:
            worker.stop()
            running.result()


def test_items(client: keelson.Client) -> None:
    assert client.get("items", "a") is None
    version = client.put("items", "a", "é", conditions=[keelson.Condition("a", 0)])
    assert client.get("items", "a") == keelson.Item("a", "é".encode(), version, None)
    with pytest.raises(keelson.ConditionFailedError):
        client.delete("items", "a", conditions=[keelson.Condition("a", version + 1)])
    assert [client.increment("items", "n", 5, request_id="request") for _ in range(2)] == [5, 5]

    expire_time = datetime(2100, 1, 1, tzinfo=UTC)
    mutations: list[keelson.Mutation] = [keelson.Delete("a"), keelson.Put("", b"", expire_time=expire_time)]
    written = client.write("items", [*mutations, keelson.Increment("n", -7, ttl=timedelta(days=1))])
    assert written.counters == [-2]
    assert client.get("items") == keelson.Item("", b"", written.version, expire_time)
    assert [item.sort_key for item in client.scan("items", reverse=True)] == ["n", ""]
    client.purge("items")
    assert list(client.scan("items")) == []


def test_scans_follow_pages(client: keelson.Client) -> None:
    sort_keys = [f"{index:04}" for index in range(1500)]
    for part in sort_keys[:750], sort_keys[750:]:
        client.write("pages", [keelson.Put(sort_key, "v") for sort_key in part])
    assert [item.sort_key for item in client.scan("pages")] == sort_keys
    assert [item.sort_key for item in client.scan("pages", start_key="0001", limit=1200)] == sort_keys[1:1201]
    assert list(client.scan("pages", limit=0)) == []
    assert [item.sort_key for key, item in client.scan_table() if key == "pages"] == sort_keys


def test_refusals_name_their_cause(client: keelson.Client) -> None:
    with pytest.raises(keelson.KeelsonError, match="the limit is 1048576 bytes"):
        client.put("large", "", bytes(2**20 + 1))
    with pytest.raises(keelson.NotFoundError, match="absent"):
        client.with_options(table="absent").get("key")
    with pytest.raises(TypeError, match="sort_key"):
        client.put("key", None, "value")  # type: ignore[arg-type]


@dataclass
class Status:
    billed_cents: int


def test_workflow_of_another_language(client: keelson.Client) -> None:
    charge = keelson.Method[dict[str, int], Status]("shipment", "charge", Status)
    get_status = keelson.Method[None, Status]("shipment", "get", Status)
    with pytest.raises(keelson.NotFoundError):
        client.call(get_status, "shipment-1", require_existing=True)
    assert client.call(charge, "shipment-1", {"cents": 500}) == Status(500)
    with pytest.raises(keelson.HandlerFailedError, match="amount"):
        client.call(charge, "shipment-1", {"amount": 500})
    client.send(charge, "shipment-1", {"cents": 1})
    assert client.call(get_status, "shipment-1", read_only=True) == Status(501)
    with pytest.raises(keelson.OutcomeUnknownError, match="was applied") as caught:
        client.call(keelson.Method[Any, int]("shipment", "charge", int), "shipment-1", {"cents": 1})
    assert caught.value.code == grpc.StatusCode.ALREADY_EXISTS

    assert [step.step_number for step in client.get_workflow_history("shipment", "shipment-1")] == [1, 2, 3]

    client.send(charge, "shipment-1", {"cents": 1}, delay=timedelta(days=1))
    client.cancel_workflow("shipment", "shipment-1")
    (dead_letter,) = client.describe_workflow("shipment", "shipment-1").dead_letters
    assert [workflow.id for workflow in client.list_workflows("shipment", stuck=True)] == ["shipment-1"]
    client.delete_dead_letters("shipment", "shipment-1", [dead_letter.id])
    assert client.describe_workflow("shipment", "shipment-1").dead_letter_count == 0


def test_handler_that_holds_the_gil_keeps_its_stream(cluster: Cluster, client: keelson.Client) -> None:
    """A step commits only on the stream on which it has started."""
    stalling = keelson.WorkflowType("stalling", int)

    @stalling.handle
    def hold_gil(step: keelson.Step[int]) -> int:
        ctypes.PyDLL(None).sleep(4)  # Unlike CDLL, PyDLL keeps the GIL during the call.
        step.state += 1
        return step.state

    with run_worker(cluster, workflow_types=[stalling]):
        assert client.call(hold_gil, "stalling-1") == 1


def test_refused_registration_ends_the_worker(cluster: Cluster) -> None:
    with pytest.raises(keelson.RegistrationError, match="the limit is 128 bytes"):
        keelson.Worker(cluster.endpoints, name="x" * 129).run()


def test_example_runs_outside_the_checkout(cluster: Cluster, tmp_path: Path) -> None:
    example = shutil.copy(Path(__file__).parents[1] / "examples/parcel.py", tmp_path)
    output = subprocess.check_output([sys.executable, example, *cluster.endpoints], cwd=tmp_path, text=True)
    assert "total 500 cents" in output
    assert re.search(r"billed 500 cents with key \w+", output)


# This test is the last, because the cluster keeps only two nodes.
def test_steps_run_once_while_a_node_is_killed(cluster: Cluster) -> None:
    counter = keelson.WorkflowType("counter", int)
    is_halfway = threading.Event()

    @counter.handle
    def add_one(step: keelson.Step[int]) -> int:
        step.state += 1
        if step.state == 20:
            is_halfway.set()
        return step.state

    def count_up(index: int) -> list[int]:
        with keelson.Client(cluster.endpoints[:2], timeout_seconds=TIMEOUT_SECONDS) as caller:
            return [caller.call(add_one, f"counter-{index}") for _ in range(60)]

    with run_worker(cluster, workflow_types=[counter]), ThreadPoolExecutor(12) as executor:
        outputs = executor.map(count_up, range(12))
        assert is_halfway.wait(TIMEOUT_SECONDS)
        os.kill(cluster.node_pids[0], signal.SIGKILL)
        assert list(outputs) == [list(range(1, 61))] * 12


def test_refused_change_of_a_workflow_is_not_applied(client: keelson.Client) -> None:
    client.send(keelson.Method[None, None]("unserved", "get"), "present")
    for _ in "first", "repeated":
        with pytest.raises(keelson.NotFoundError):
            client.cancel_workflow("unserved", "missing", request_id="cancel-1")
        with pytest.raises(keelson.ConditionFailedError):
            client.retry_workflow("unserved", "present", skip_message=True, request_id="retry-1")
    for send_request in (
        lambda: client.purge(""),
        lambda: client.delete_dead_letters("unserved", "present", ["1"]),
        lambda: client.write("key", [keelson.Delete("")] * 20_000),
    ):
        with pytest.raises(keelson.KeelsonError) as caught:
            send_request()
        assert type(caught.value) is keelson.KeelsonError
