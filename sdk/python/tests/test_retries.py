"""The client's reactions to scripted servers."""

import contextlib
import pickle
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import grpc
import pytest

import keelson
from keelson.v1 import store_pb2

Code = grpc.StatusCode
TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def serve_writes(handle: Callable[[store_pb2.WriteRequest, Any], None], credentials: Any = None) -> Iterator[str]:
    def answer_write(request: bytes, context: Any) -> bytes:
        handle(store_pb2.WriteRequest.FromString(request), context)
        return store_pb2.WriteResponse(version=7).SerializeToString()

    methods = {"Write": grpc.unary_unary_rpc_method_handler(answer_write)}
    handler = grpc.method_handlers_generic_handler("keelson.v1.StoreService", methods)
    server = grpc.server(ThreadPoolExecutor(), [handler], options=[("grpc.so_reuseport", 0)])
    address = "127.0.0.1:0"
    port = server.add_secure_port(address, credentials) if credentials else server.add_insecure_port(address)
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(0)


def fail_attempt(context: Any, code: Any, outcome: str | None) -> None:
    if outcome:
        context.set_trailing_metadata([("keelson-outcome", outcome)])
    context.abort(code, "scripted")


UNKNOWN = (Code.UNAVAILABLE, "unknown")


@pytest.mark.parametrize(
    ("failures", "expected_type", "expected_code"),
    [
        ([(Code.FAILED_PRECONDITION, "not-applied")], keelson.ConditionFailedError, Code.FAILED_PRECONDITION),
        ([(Code.INVALID_ARGUMENT, "not-applied")], keelson.KeelsonError, Code.INVALID_ARGUMENT),
        ([UNKNOWN, (Code.ABORTED, "not-applied")], keelson.HandlerFailedError, Code.ABORTED),
        ([UNKNOWN, (Code.INVALID_ARGUMENT, "not-applied")], keelson.OutcomeUnknownError, Code.UNAVAILABLE),
        ([UNKNOWN, (Code.NOT_FOUND, "attempt-not-applied")], keelson.OutcomeUnknownError, Code.UNAVAILABLE),
        ([(Code.RESOURCE_EXHAUSTED, "attempt-not-applied")], keelson.OutcomeUnknownError, Code.RESOURCE_EXHAUSTED),
        ([(Code.ALREADY_EXISTS, "unknown")], keelson.OutcomeUnknownError, Code.ALREADY_EXISTS),
        ([(Code.PERMISSION_DENIED, None)], keelson.OutcomeUnknownError, Code.UNAVAILABLE),
        ([(Code.FAILED_PRECONDITION, None), (Code.ALREADY_EXISTS, None)], None, None),
        ([UNKNOWN, (Code.RESOURCE_EXHAUSTED, "attempt-not-applied")], None, None),
    ],
)
def test_outcome(failures: list[tuple[Any, str | None]], expected_type: type | None, expected_code: Any) -> None:
    request_ids = []

    def handle(request: store_pb2.WriteRequest, context: Any) -> None:
        request_ids.append(request.request_id)
        if len(request_ids) <= len(failures):
            fail_attempt(context, *failures[len(request_ids) - 1])

    with serve_writes(handle) as endpoint, keelson.Client([endpoint], timeout_seconds=TIMEOUT_SECONDS) as client:
        if expected_type is None:
            assert client.put("key", "", "value") == 7
        else:
            with pytest.raises(keelson.KeelsonError, match="scripted") as caught:
                client.put("key", "", "value")
            error = pickle.loads(pickle.dumps(caught.value))
            assert (type(error), error.code) == (expected_type, expected_code)
            assert getattr(error, "request_id", request_ids[0]) == request_ids[0]
    assert request_ids == [request_ids[0]] * (len(failures) + (expected_type is None))
    assert request_ids[0]


def test_call_leaves_an_endpoint_that_never_answers() -> None:
    attempts, is_finished = [], threading.Event()

    def handle(request: store_pb2.WriteRequest, _: Any) -> None:
        attempts.append(request.request_id)
        if next(is_first, False):
            is_finished.wait()

    is_first = iter([True])
    with (
        serve_writes(handle) as first,
        serve_writes(handle) as second,
        keelson.Client([first, second], timeout_seconds=TIMEOUT_SECONDS) as client,
    ):
        try:
            assert client.put("key", "", "value", request_id="request") == 7
        finally:
            is_finished.set()
    assert attempts == ["request", "request"]


def test_deadline_makes_a_write_unknown_and_a_read_failed() -> None:
    with (
        serve_writes(lambda _, context: fail_attempt(context, *UNKNOWN)) as endpoint,
        keelson.Client([endpoint], timeout_seconds=0.1) as client,
    ):
        with pytest.raises(keelson.OutcomeUnknownError):
            client.put("key", "", "value")
        with pytest.raises(keelson.KeelsonError) as caught:
            client.get("key")
        assert type(caught.value) is keelson.KeelsonError


def test_close_ends_a_write_with_an_unknown_outcome() -> None:
    with serve_writes(lambda *_: client.close()) as endpoint:
        client = keelson.Client([endpoint], timeout_seconds=TIMEOUT_SECONDS)
        with pytest.raises(keelson.OutcomeUnknownError, match="closed"):
            client.put("key", "", "value")


def test_tls_sends_credentials_only_to_a_node(binary: str, tmp_path: Path) -> None:
    for arguments in "ca", "issue node --grant node --host 127.0.0.1", "issue reader --grant reader":
        subprocess.run([binary, "cert", *arguments.split(), "--cert-dir", tmp_path], check=True)
    files = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    credentials = keelson.Credentials(
        ca=files["ca.crt"], certificate=files["reader.crt"], key=files["reader.key"], token="secret"
    )
    headers: dict[str, str] = {}

    def write_to_server(name: str, timeout_seconds: float) -> None:
        tls = grpc.ssl_server_credentials([(files[f"{name}.key"], files[f"{name}.crt"])], files["ca.crt"], True)
        with (
            serve_writes(lambda _, context: headers.update(context.invocation_metadata()), tls) as endpoint,
            keelson.Client([endpoint], credentials=credentials, cluster_id="00000000000000a1") as client,
        ):
            client.with_options(timeout_seconds=timeout_seconds).put("key", "", "value")

    with pytest.raises(keelson.OutcomeUnknownError):
        write_to_server("reader", 0.5)
    assert headers == {}
    write_to_server("node", TIMEOUT_SECONDS)
    assert (headers["authorization"], headers["keelson-cluster-id"]) == ("Bearer secret", "00000000000000a1")
    assert "secret" not in repr(credentials)
