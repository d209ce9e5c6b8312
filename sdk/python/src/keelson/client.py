"""The client."""

import copy
import dataclasses
import secrets
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Any, Self, TypeVar, overload

import grpc
from google.protobuf.message import Message

from keelson import items
from keelson._codec import NO_INPUT, decode_value, encode_value
from keelson._invoker import Invoker, Request
from keelson.connection import CREDENTIAL_CODES, Connector, Credentials
from keelson.errors import KeelsonError, NotFoundError, OutcomeUnknownError
from keelson.items import Condition, Item, Mutation, check_string
from keelson.method import Input, Method, Output, check_metadata
from keelson.v1 import store_pb2, workflow_pb2

Response = TypeVar("Response", bound=Message)

_STORE = "/keelson.v1.StoreService/"
_WORKFLOWS = "/keelson.v1.WorkflowService/"
_MAX_WRITE_LIST_LENGTH = 1000
_PROBE_TYPE = "keelson.require-existing-probe"
_PROBE_REFUSAL_CODES = (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.NOT_FOUND, *CREDENTIAL_CODES)


@dataclasses.dataclass(frozen=True, slots=True)
class WriteResult:
    """version is that of every item that the write stored. counters has the result of each increment."""

    version: int
    counters: list[int]


def _select_request_id(request_id: str | None) -> str:
    if request_id is None:
        return secrets.token_hex(16)
    if not check_string("request_id", request_id):
        raise ValueError("request_id is empty; pass None for a random one")
    return request_id


class Client:
    """Reads and writes the items of a table, and invokes its workflows. Share one client among threads.

    It retries on the other endpoints until the timeout, and every attempt of a request has the same request ID: the
    caller's, or a random one. For 24 hours, a repetition with that ID returns the first result.

    Args:
        endpoints: HOST:PORT of the HTTP port of one or more nodes. The default is the cluster of `keelson dev`.
        timeout_seconds: The time for a request with all its retries.
        cluster_id: The ID that `keelson status` shows. A node of another cluster then refuses every request.
    """

    def __init__(
        self,
        endpoints: Sequence[str] | None = None,
        *,
        table: str = "default",
        timeout_seconds: float = 10.0,
        credentials: Credentials | None = None,
        cluster_id: str = "",
    ) -> None:
        self._table = check_string("table", table)
        self._timeout_seconds = timeout_seconds
        self._invoker = Invoker(Connector(endpoints, credentials, cluster_id))
        self._accepts_require_existing = threading.Event()

    def with_options(self, *, table: str | None = None, timeout_seconds: float | None = None) -> Self:
        """Returns a client that shares the connections of this one."""
        other = copy.copy(self)
        other._table = self._table if table is None else check_string("table", table)
        other._timeout_seconds = self._timeout_seconds if timeout_seconds is None else timeout_seconds
        return other

    def close(self) -> None:
        """Closes the connections, also for the results of with_options."""
        self._invoker.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _invoke(self, path: str, request: Any, response_type: type[Response]) -> Response:
        request.table = self._table
        request_id = getattr(request, "request_id", "") or None
        probe = None
        if getattr(request, "read_only", False):
            read = store_pb2.GetRequest(table=self._table, partition_key=request.id, sort_key="keelson.probe")
            probe = _STORE + "Get", read.SerializeToString()
        response = self._invoker.invoke_method(
            Request(path, request.SerializeToString(), request_id, probe), self._timeout_seconds
        )
        return response_type.FromString(response)

    def _probe_require_existing(self, workflow_id: str) -> None:
        """Raises unless the cluster has version 5, from which no node can ignore require_existing as 0.4.0 does."""
        request = workflow_pb2.CallRequest(
            type=_PROBE_TYPE, id=workflow_id, method="get", read_only=True, require_existing=True
        )
        try:
            self._invoke(_WORKFLOWS + "Call", request, workflow_pb2.CallResponse)
        except NotFoundError as error:
            if _PROBE_TYPE not in str(error):
                raise
            self._accepts_require_existing.set()
            return
        except KeelsonError as error:
            # A node of 0.4.0 waits for a worker of the type.
            if _PROBE_TYPE not in str(error):
                raise
        message = "require_existing needs cluster version 5, but a node has ignored it"
        raise KeelsonError(grpc.StatusCode.INVALID_ARGUMENT, message)

    def _fetch_pages(self, path: str, request: Any, response_type: type[Response]) -> Iterator[Response]:
        while True:
            page: Any = self._invoke(path, request, response_type)
            yield page
            if not page.next_page_token:
                return
            request.page_token = page.next_page_token

    def get(self, partition_key: str, sort_key: str = "") -> Item | None:
        """Returns None if the item is absent."""
        request = store_pb2.GetRequest(partition_key=partition_key, sort_key=check_string("sort_key", sort_key))
        return items.decode_get_response(self._invoke(_STORE + "Get", request, store_pb2.GetResponse))

    def scan(
        self,
        partition_key: str,
        *,
        start_key: str = "",
        end_key: str = "",
        reverse: bool = False,
        limit: int | None = None,
    ) -> Iterator[Item]:
        """Yields the items from start_key to end_key, exclusive. Each page of 1,000 items is one snapshot."""
        request = store_pb2.ScanRequest(
            partition_key=partition_key, start_key=start_key, end_key=end_key, reverse=reverse
        )
        return items.scan_pages(
            lambda page: self._invoke(_STORE + "Scan", page, store_pb2.ScanResponse), request, limit
        )

    def scan_table(self, *, segment: int = 0, segment_count: int = 1) -> Iterator[tuple[str, Item]]:
        """Yields the items of one of segment_count disjoint segments, each with its partition key.

        An item that exists throughout the scan appears exactly once.
        """
        request = store_pb2.ScanTableRequest(segment=segment, segment_count=segment_count)
        for page in self._fetch_pages(_STORE + "ScanTable", request, store_pb2.ScanTableResponse):
            yield from ((group.partition_key, items.decode_item(item)) for group in page.groups for item in group.items)

    def write(
        self,
        partition_key: str,
        mutations: Iterable[Mutation],
        *,
        conditions: Iterable[Condition] = (),
        request_id: str | None = None,
    ) -> WriteResult:
        """Applies mutations atomically and in order. It raises ConditionFailedError unless every condition holds."""
        request = store_pb2.WriteRequest(
            partition_key=partition_key,
            request_id=_select_request_id(request_id),
            conditions=map(items.encode_condition, conditions),
            mutations=map(items.encode_mutation, mutations),
        )
        # A node refuses a far larger write before it decodes it, and then reports only the outcome of that attempt.
        if max(len(request.mutations), len(request.conditions)) > _MAX_WRITE_LIST_LENGTH:
            counts = f"{len(request.mutations)} mutations and {len(request.conditions)} conditions"
            message = f"the write has {counts}; the limit is {_MAX_WRITE_LIST_LENGTH} of each"
            raise KeelsonError(grpc.StatusCode.INVALID_ARGUMENT, message)
        response = self._invoke(_STORE + "Write", request, store_pb2.WriteResponse)
        return WriteResult(response.version, list(response.counters))

    def put(
        self,
        partition_key: str,
        sort_key: str,
        value: bytes | str,
        *,
        ttl: timedelta | None = None,
        expire_time: datetime | None = None,
        conditions: Iterable[Condition] = (),
        request_id: str | None = None,
    ) -> int:
        """Returns the item's new version."""
        mutation = items.Put(sort_key, value, ttl=ttl, expire_time=expire_time)
        return self.write(partition_key, [mutation], conditions=conditions, request_id=request_id).version

    def delete(
        self, partition_key: str, sort_key: str, *, conditions: Iterable[Condition] = (), request_id: str | None = None
    ) -> None:
        self.write(partition_key, [items.Delete(sort_key)], conditions=conditions, request_id=request_id)

    def increment(
        self,
        partition_key: str,
        sort_key: str,
        delta: int = 1,
        *,
        ttl: timedelta | None = None,
        request_id: str | None = None,
    ) -> int:
        """Returns the counter's new value."""
        return self.write(partition_key, [items.Increment(sort_key, delta, ttl=ttl)], request_id=request_id).counters[0]

    def purge(self, partition_key: str, *, request_id: str | None = None) -> store_pb2.PurgeResponse:
        """Erases the items, the workflows and the stored replies of a partition key."""
        request = store_pb2.PurgeRequest(partition_key=partition_key, request_id=_select_request_id(request_id))
        return self._invoke(_STORE + "Purge", request, store_pb2.PurgeResponse)

    @overload
    def call(
        self,
        method: Method[None, Output],
        workflow_id: str,
        *,
        request_id: str | None = None,
        read_only: bool = False,
        require_existing: bool = False,
        metadata: Mapping[str, str] | None = None,
    ) -> Output: ...

    @overload
    def call(
        self,
        method: Method[Input, Output],
        workflow_id: str,
        input: Input,
        *,
        request_id: str | None = None,
        read_only: bool = False,
        require_existing: bool = False,
        metadata: Mapping[str, str] | None = None,
    ) -> Output: ...

    def call(
        self,
        method: Method[Any, Any],
        workflow_id: str,
        input: Any = NO_INPUT,
        *,
        request_id: str | None = None,
        read_only: bool = False,
        require_existing: bool = False,
        metadata: Mapping[str, str] | None = None,
    ) -> Any:
        """Runs one step, and returns its output after the step has committed.

        Args:
            read_only: The call stores nothing, and fails if its step changes anything. It excludes request_id.
            require_existing: The call raises NotFoundError if the workflow does not exist.
            metadata: Context for tracing. The handler receives it, and so do the step's timers, messages and effects.
        """
        if read_only and request_id is not None:
            raise ValueError("read_only and request_id exclude each other")
        request = workflow_pb2.CallRequest(
            type=method.workflow_type,
            id=workflow_id,
            method=method.name,
            input=encode_value("input", input),
            request_id="" if read_only else _select_request_id(request_id),
            read_only=read_only,
            require_existing=require_existing,
            metadata=check_metadata(metadata),
        )
        client = self
        if require_existing and not self._accepts_require_existing.is_set():
            deadline = time.monotonic() + self._timeout_seconds
            try:
                self._probe_require_existing(workflow_id)
            except KeelsonError as error:
                if request_id is None or error.code in _PROBE_REFUSAL_CODES:
                    raise
                # An earlier call with request_id may have been applied.
                code = error.code if error.code == grpc.StatusCode.DEADLINE_EXCEEDED else grpc.StatusCode.UNAVAILABLE
                raise OutcomeUnknownError(code, error.message, request_id) from error
            client = self.with_options(timeout_seconds=max(deadline - time.monotonic(), 0.001))
        output = client._invoke(_WORKFLOWS + "Call", request, workflow_pb2.CallResponse).output
        if method.output_type in (None, type(None)):
            return None
        try:
            return decode_value("output", output, method.output_type, ignores_unknown_fields=True)
        except Exception as error:
            if read_only:
                raise KeelsonError(grpc.StatusCode.INTERNAL, str(error)) from error
            message = f"its output cannot be decoded: {error}"
            raise OutcomeUnknownError(grpc.StatusCode.ALREADY_EXISTS, message, request.request_id) from error

    def send(
        self,
        method: Method[Input, Any],
        workflow_id: str,
        input: Input = NO_INPUT,
        *,
        delay: timedelta = timedelta(),
        request_id: str | None = None,
        metadata: Mapping[str, str] | None = None,
    ) -> None:
        """Returns once the message is stored in the workflow's inbox."""
        request = workflow_pb2.SendRequest(
            type=method.workflow_type,
            id=workflow_id,
            method=method.name,
            input=encode_value("input", input),
            request_id=_select_request_id(request_id),
            metadata=check_metadata(metadata),
        )
        request.delay.FromTimedelta(items.check_delay("delay", delay))
        self._invoke(_WORKFLOWS + "Send", request, workflow_pb2.SendResponse)

    def describe_workflow(
        self, workflow_type: str, workflow_id: str, *, after_dead_letter_id: str = ""
    ) -> workflow_pb2.DescribeResponse:
        """Returns the workflow's state and pending work, or raises NotFoundError."""
        request = workflow_pb2.DescribeRequest(
            type=workflow_type, id=workflow_id, after_dead_letter_id=after_dead_letter_id
        )
        return self._invoke(_WORKFLOWS + "Describe", request, workflow_pb2.DescribeResponse)

    def list_workflows(
        self, workflow_type: str = "", *, status: "workflow_pb2.WorkflowStatus | None" = None, stuck: bool = False
    ) -> Iterator[workflow_pb2.WorkflowSummary]:
        request = workflow_pb2.ListRequest(type=workflow_type, status=status, stuck=stuck)
        for page in self._fetch_pages(_WORKFLOWS + "List", request, workflow_pb2.ListResponse):
            yield from page.workflows

    def get_workflow_history(
        self, workflow_type: str, workflow_id: str, *, reverse: bool = False
    ) -> Iterator[workflow_pb2.HistoryStep]:
        """Yields the steps within the table's history retention, oldest first unless reverse is set."""
        request = workflow_pb2.GetHistoryRequest(type=workflow_type, id=workflow_id, reverse=reverse)
        for page in self._fetch_pages(_WORKFLOWS + "GetHistory", request, workflow_pb2.GetHistoryResponse):
            yield from page.steps

    def retry_workflow(
        self, workflow_type: str, workflow_id: str, *, skip_message: bool = False, request_id: str | None = None
    ) -> None:
        """Resumes a parked workflow. skip_message first turns the message that failed into a dead letter."""
        request = workflow_pb2.RetryRequest(
            type=workflow_type, id=workflow_id, skip_message=skip_message, request_id=_select_request_id(request_id)
        )
        self._invoke(_WORKFLOWS + "Retry", request, workflow_pb2.RetryResponse)

    def cancel_workflow(
        self, workflow_type: str, workflow_id: str, *, delete_state: bool = False, request_id: str | None = None
    ) -> None:
        """Ends a workflow, discards its timers and turns its pending messages into dead letters."""
        request = workflow_pb2.CancelRequest(
            type=workflow_type, id=workflow_id, delete=delete_state, request_id=_select_request_id(request_id)
        )
        self._invoke(_WORKFLOWS + "Cancel", request, workflow_pb2.CancelResponse)

    def delete_dead_letters(
        self, workflow_type: str, workflow_id: str, dead_letter_ids: list[str], *, request_id: str | None = None
    ) -> None:
        """Deletes up to 100 dead letters that describe_workflow has listed."""
        request = workflow_pb2.DeleteDeadLettersRequest(
            type=workflow_type,
            id=workflow_id,
            dead_letter_ids=dead_letter_ids,
            request_id=_select_request_id(request_id),
        )
        self._invoke(_WORKFLOWS + "DeleteDeadLetters", request, workflow_pb2.DeleteDeadLettersResponse)
