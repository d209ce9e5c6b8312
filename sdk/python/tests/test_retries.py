"""The client's reactions to scripted servers."""

import contextlib
import dataclasses
import itertools
import pickle
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import grpc
import pytest

import keelson
from keelson._stream import CHECK_INTERVAL_SECONDS, Stream
from keelson.v1 import store_pb2, worker_pb2, workflow_pb2

Code = grpc.StatusCode
TIMEOUT_SECONDS = 60


@contextlib.contextmanager
def serve_methods(methods: dict[str, Callable[[bytes, Any], bytes]], credentials: Any = None) -> Iterator[str]:
    handlers = {name: grpc.unary_unary_rpc_method_handler(method) for name, method in methods.items()}
    services = [
        grpc.method_handlers_generic_handler(f"keelson.v1.{name}Service", handlers) for name in ("Store", "Workflow")
    ]
    # Like a node, it accepts any number of pings.
    options = [("grpc.so_reuseport", 0), ("grpc.http2.max_ping_strikes", 0)]
    server = grpc.server(ThreadPoolExecutor(), services, options=options)
    address = "127.0.0.1:0"
    port = server.add_secure_port(address, credentials) if credentials else server.add_insecure_port(address)
    server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        server.stop(0)


def serve_writes(
    handle: Callable[[store_pb2.WriteRequest, Any], None], credentials: Any = None
) -> contextlib.AbstractContextManager[str]:
    def answer_write(request: bytes, context: Any) -> bytes:
        handle(store_pb2.WriteRequest.FromString(request), context)
        return store_pb2.WriteResponse(version=7).SerializeToString()

    return serve_methods({"Write": answer_write}, credentials)


@contextlib.contextmanager
def balance_connections(
    select_target: Callable[[], str], is_silent: Callable[[str], bool] = lambda _: False, bytes_per_second: int = 0
) -> Iterator[str]:
    """A layer 4 load balancer. It drops the bytes of a silent target, and resets no connection of one."""

    def copy_bytes(source: socket.socket, destination: socket.socket, target: str) -> None:
        with source, contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if not is_silent(target):
                    destination.sendall(data)
                if bytes_per_second:
                    time.sleep(len(data) / bytes_per_second)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections() -> None:
        with contextlib.suppress(OSError):
            while True:
                incoming, target = listener.accept()[0], select_target()
                outgoing = socket.create_connection(("127.0.0.1", int(target.rpartition(":")[2])))
                for sockets in (incoming, outgoing), (outgoing, incoming):
                    threading.Thread(target=copy_bytes, args=(*sockets, target), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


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


def test_tls_refuses_a_server_without_the_role_and_follows_new_nodes(binary: str, tmp_path: Path) -> None:
    names = "first", "second", "third"
    for arguments in "ca", *(f"issue {name} --grant node --host 127.0.0.1" for name in names):
        subprocess.run([binary, "cert", *arguments.split(), "--cert-dir", tmp_path], check=True)
    command = (
        "openssl req -x509 -CA ca.crt -CAkey ca.key -newkey rsa:2048 -noenc -keyout web.key -out web.crt -subj /CN=web "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    subprocess.run(command.split(), cwd=tmp_path, check=True)
    files = {path.name: path.read_bytes() for path in tmp_path.iterdir()}
    credentials = keelson.Credentials(ca=files["ca.crt"], token="secret")
    reached_names: list[str] = []

    def serve_with_certificate(name: str) -> contextlib.AbstractContextManager[str]:
        tls = grpc.ssl_server_credentials([(files[f"{name}.key"], files[f"{name}.crt"])])
        return serve_writes(lambda *_: reached_names.append(name), tls)

    with contextlib.ExitStack() as stack:
        servers = {name: stack.enter_context(serve_with_certificate(name)) for name in (*names, "web")}
        silent_targets: set[str] = set()
        balancer = stack.enter_context(
            balance_connections(lambda: servers[next(rotation)], silent_targets.__contains__)
        )

        def connect_client(credentials: keelson.Credentials, timeout_seconds: float) -> keelson.Client:
            client = keelson.Client([balancer], credentials=credentials, timeout_seconds=timeout_seconds)
            return stack.enter_context(client)

        # In the second sequence, the server lets the client's own handshakes pass to a node.
        rotation: Iterator[str]
        for prefix in [], ["first", "first"]:
            rotation = itertools.chain(prefix, itertools.repeat("web"))
            with pytest.raises(keelson.OutcomeUnknownError), connect_client(credentials, 1) as client:
                client.put("key", "", "value")
        assert reached_names == []
        rotation = itertools.repeat("web")
        connect_client(dataclasses.replace(credentials, checks_role=False), TIMEOUT_SECONDS).put("key", "", "value")

        rotation, client = itertools.cycle(["first", "second"]), connect_client(credentials, TIMEOUT_SECONDS)
        client.put("key", "", "value")
        rotation = itertools.repeat("third")
        silent_targets.update([servers["first"], servers["second"]])
        client.put("key", "", "value")
        assert (reached_names[0], reached_names[-1]) == ("web", "third")


def test_client_leaves_a_dead_connection_of_its_only_endpoint() -> None:
    with serve_writes(lambda *_: None) as first, serve_writes(lambda *_: None) as second:
        targets = [first]
        with (
            balance_connections(lambda: targets[-1], lambda target: target != targets[-1]) as balancer,
            keelson.Client([balancer], timeout_seconds=TIMEOUT_SECONDS) as client,
        ):
            client.put("key", "", "value")
            targets.append(second)
            assert client.put("key", "", "value") == 7


def test_client_leaves_a_node_behind_its_only_endpoint_that_serves_no_call() -> None:
    with (
        serve_writes(lambda _, context: fail_attempt(context, *UNKNOWN)) as first,
        serve_writes(lambda *_: None) as second,
    ):
        targets = itertools.chain([first], itertools.repeat(second))
        with (
            balance_connections(targets.__next__) as balancer,
            keelson.Client([balancer], timeout_seconds=TIMEOUT_SECONDS) as client,
        ):
            assert client.put("key", "", "value") == 7


def test_download_may_take_longer_than_the_timeout_of_a_ping() -> None:
    value = bytes(1_000_000)
    response = store_pb2.GetResponse(item={"value": value}).SerializeToString()
    with (
        serve_methods({"Get": lambda *_: response}) as endpoint,
        balance_connections(lambda: endpoint, bytes_per_second=150_000) as balancer,
        keelson.Client([balancer], timeout_seconds=TIMEOUT_SECONDS) as client,
    ):
        item = client.get("key", "")
    assert item is not None
    assert item.value == value


@pytest.mark.parametrize("answers_probes", [True, False])
def test_query_is_repeated_only_if_its_primary_is_silent(answers_probes: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("keelson._invoker.HEDGE_DELAY_SECONDS", 0.1)
    monkeypatch.setattr("keelson._invoker.PROBE_TIMEOUT_SECONDS", TIMEOUT_SECONDS if answers_probes else 0.1)
    probed_keys: list[str] = []
    call_indexes, is_finished = itertools.count(), threading.Event()

    def answer_probe(request: bytes, _: Any) -> bytes:
        probed_keys.append(store_pb2.GetRequest.FromString(request).partition_key)
        if not answers_probes:
            is_finished.wait()
        elif len(probed_keys) == 3:
            is_finished.set()
        return b""

    def answer_call(*_: Any) -> bytes:
        if next(call_indexes) == 0:
            is_finished.wait()
        return b""

    methods = {"Get": answer_probe, "Call": answer_call}
    with (
        serve_methods(methods) as first,
        serve_methods(methods) as second,
        keelson.Client([first, second], timeout_seconds=TIMEOUT_SECONDS) as client,
    ):
        try:
            client.call(keelson.Method[None, None]("route", "estimate"), "route-1", read_only=True)
        finally:
            is_finished.set()
    assert next(call_indexes) == (1 if answers_probes else 2)
    assert set(probed_keys) <= {"route-1"}


def test_deadline_ends_an_attempt_that_grpcio_never_ends(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(grpc, "insecure_channel", lambda *_: mock.Mock())
    with pytest.raises(keelson.OutcomeUnknownError) as caught:
        keelson.Client(timeout_seconds=0.01).put("key", "", "value")
    assert caught.value.code == Code.DEADLINE_EXCEEDED


_FORKING_PROGRAM = """
import os, signal, sys, keelson
client = keelson.Client([sys.argv[1]], timeout_seconds=60)
def write_in_child():
    if os.fork() == 0:
        signal.alarm(60)
        try:
            with client:
                print(client.put("key", "", "value"), flush=True)
        except RuntimeError as error:
            print(error, flush=True)
        os._exit(0)
    os.wait()
write_in_child()
client.put("key", "", "value")
write_in_child()
"""


def test_forked_process_works_or_is_refused() -> None:
    with serve_writes(lambda *_: None) as endpoint:
        output = subprocess.check_output([sys.executable, "-c", _FORKING_PROGRAM, endpoint], text=True)
    assert output.startswith("7\nthis process was forked")


def test_time_of_a_worker_stream_starts_with_its_connection() -> None:
    channel = mock.Mock()
    stream = Stream(channel, "node:1", (), worker_pb2.Registration())
    attach = channel.stream_stream.return_value
    batches = attach.call_args.args[0]
    next(batches)
    for _ in range(round(15 / CHECK_INTERVAL_SECONDS)):
        stream.check_liveness()
    attach.return_value.cancel.assert_not_called()
    stream.send_batch(worker_pb2.WorkerBatch())
    next(batches)
    for _ in range(round(4 / CHECK_INTERVAL_SECONDS)):
        stream.check_liveness()
    attach.return_value.cancel.assert_called()


@pytest.mark.parametrize("is_old_node", [False, True])
def test_require_existing_reaches_no_node_that_ignores_it(is_old_node: bool) -> None:
    called_types: list[str] = []

    def answer_call(data: bytes, context: Any) -> bytes:
        called_types.append(called_type := workflow_pb2.CallRequest.FromString(data).type)
        if called_type != "order" and not is_old_node:
            context.set_trailing_metadata([("keelson-outcome", "not-applied")])
            context.abort(Code.NOT_FOUND, f'workflow "id" of type "{called_type}" does not exist')
        return b""

    method: keelson.Method[None, None] = keelson.Method("order", "get", None)
    with serve_methods({"Call": answer_call}) as endpoint, keelson.Client([endpoint]) as client:
        for _ in range(2):
            with pytest.raises(keelson.KeelsonError, match="version 5") if is_old_node else contextlib.nullcontext():
                client.call(method, "id", require_existing=True)
    assert [called_type == "order" for called_type in called_types] == (
        [False, False] if is_old_node else [False, True, True]
    )


@pytest.mark.parametrize("code", [Code.UNAVAILABLE, Code.RESOURCE_EXHAUSTED])
def test_failed_check_of_require_existing_leaves_outcome_of_request_id_unknown(code: grpc.StatusCode) -> None:
    def answer_call(_: bytes, context: Any) -> bytes:
        context.set_trailing_metadata([("keelson-outcome", "not-applied")])
        context.abort(code, "the partition has no primary")
        return b""

    method: keelson.Method[None, None] = keelson.Method("order", "pay", None)
    with (
        serve_methods({"Call": answer_call}) as endpoint,
        keelson.Client([endpoint], timeout_seconds=0.3) as client,
        pytest.raises(keelson.OutcomeUnknownError, match="request payment-1"),
    ):
        client.call(method, "id", request_id="payment-1", require_existing=True)
