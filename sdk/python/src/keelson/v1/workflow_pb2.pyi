from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
REPLY_STATUS_FAILED: ReplyStatus
REPLY_STATUS_OK: ReplyStatus
REPLY_STATUS_TIMED_OUT: ReplyStatus
REPLY_STATUS_UNSPECIFIED: ReplyStatus
STEP_CAUSE_CALL: StepCause
STEP_CAUSE_MESSAGE: StepCause
STEP_CAUSE_REPLY: StepCause
STEP_CAUSE_RESIDENT: StepCause
STEP_CAUSE_TIMER: StepCause
STEP_CAUSE_UNSPECIFIED: StepCause
STUCK_REASON_CONFLICTS: StuckReason
STUCK_REASON_DEAD_LETTERS: StuckReason
STUCK_REASON_FAILING_EFFECTS: StuckReason
STUCK_REASON_LOST_WORKERS: StuckReason
STUCK_REASON_NO_WORKER: StuckReason
STUCK_REASON_PARKED: StuckReason
STUCK_REASON_UNSPECIFIED: StuckReason
WORKFLOW_STATUS_CANCELLED: WorkflowStatus
WORKFLOW_STATUS_COMPLETED: WorkflowStatus
WORKFLOW_STATUS_DELETED: WorkflowStatus
WORKFLOW_STATUS_PARKED: WorkflowStatus
WORKFLOW_STATUS_RUNNING: WorkflowStatus
WORKFLOW_STATUS_UNSPECIFIED: WorkflowStatus

class CallRequest(_message.Message):
    __slots__ = ["id", "input", "metadata", "method", "read_only", "request_id", "require_existing", "table", "type"]
    class MetadataEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    ID_FIELD_NUMBER: _ClassVar[int]
    INPUT_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    READ_ONLY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    REQUIRE_EXISTING_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    id: str
    input: bytes
    metadata: _containers.ScalarMap[str, str]
    method: str
    read_only: bool
    request_id: str
    require_existing: bool
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., method: _Optional[str] = ..., input: _Optional[bytes] = ..., request_id: _Optional[str] = ..., table: _Optional[str] = ..., read_only: bool = ..., require_existing: bool = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class CallResponse(_message.Message):
    __slots__ = ["activation_number", "output"]
    ACTIVATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_FIELD_NUMBER: _ClassVar[int]
    activation_number: int
    output: bytes
    def __init__(self, output: _Optional[bytes] = ..., activation_number: _Optional[int] = ...) -> None: ...

class CancelRequest(_message.Message):
    __slots__ = ["delete", "id", "request_id", "table", "type"]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    delete: bool
    id: str
    request_id: str
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., table: _Optional[str] = ..., delete: bool = ..., request_id: _Optional[str] = ...) -> None: ...

class CancelResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class DeadLetter(_message.Message):
    __slots__ = ["id", "input", "method", "reply", "time"]
    ID_FIELD_NUMBER: _ClassVar[int]
    INPUT_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    REPLY_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    id: str
    input: bytes
    method: str
    reply: Reply
    time: _timestamp_pb2.Timestamp
    def __init__(self, id: _Optional[str] = ..., method: _Optional[str] = ..., input: _Optional[bytes] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., reply: _Optional[_Union[Reply, _Mapping]] = ...) -> None: ...

class DeleteDeadLettersRequest(_message.Message):
    __slots__ = ["dead_letter_ids", "id", "request_id", "table", "type"]
    DEAD_LETTER_IDS_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    dead_letter_ids: _containers.RepeatedScalarFieldContainer[str]
    id: str
    request_id: str
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., table: _Optional[str] = ..., dead_letter_ids: _Optional[_Iterable[str]] = ..., request_id: _Optional[str] = ...) -> None: ...

class DeleteDeadLettersResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class DescribeRequest(_message.Message):
    __slots__ = ["after_dead_letter_id", "id", "table", "type"]
    AFTER_DEAD_LETTER_ID_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    after_dead_letter_id: str
    id: str
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., table: _Optional[str] = ..., after_dead_letter_id: _Optional[str] = ...) -> None: ...

class DescribeResponse(_message.Message):
    __slots__ = ["activation_number", "dead_letter_count", "dead_letters", "failure_count", "inbox_count", "inbox_messages", "last_error", "open_requests", "outboxes", "paused", "request_count", "resident", "running_method", "state", "status", "step_count", "timer_count", "timers", "undelivered_effect_count", "worker"]
    ACTIVATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    DEAD_LETTERS_FIELD_NUMBER: _ClassVar[int]
    DEAD_LETTER_COUNT_FIELD_NUMBER: _ClassVar[int]
    FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    INBOX_COUNT_FIELD_NUMBER: _ClassVar[int]
    INBOX_MESSAGES_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    OPEN_REQUESTS_FIELD_NUMBER: _ClassVar[int]
    OUTBOXES_FIELD_NUMBER: _ClassVar[int]
    PAUSED_FIELD_NUMBER: _ClassVar[int]
    REQUEST_COUNT_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_FIELD_NUMBER: _ClassVar[int]
    RUNNING_METHOD_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    STEP_COUNT_FIELD_NUMBER: _ClassVar[int]
    TIMERS_FIELD_NUMBER: _ClassVar[int]
    TIMER_COUNT_FIELD_NUMBER: _ClassVar[int]
    UNDELIVERED_EFFECT_COUNT_FIELD_NUMBER: _ClassVar[int]
    WORKER_FIELD_NUMBER: _ClassVar[int]
    activation_number: int
    dead_letter_count: int
    dead_letters: _containers.RepeatedCompositeFieldContainer[DeadLetter]
    failure_count: int
    inbox_count: int
    inbox_messages: _containers.RepeatedCompositeFieldContainer[PendingMessage]
    last_error: str
    open_requests: _containers.RepeatedCompositeFieldContainer[OpenRequest]
    outboxes: _containers.RepeatedCompositeFieldContainer[OutboxSummary]
    paused: bool
    request_count: int
    resident: bool
    running_method: str
    state: bytes
    status: WorkflowStatus
    step_count: int
    timer_count: int
    timers: _containers.RepeatedCompositeFieldContainer[PendingMessage]
    undelivered_effect_count: int
    worker: str
    def __init__(self, status: _Optional[_Union[WorkflowStatus, str]] = ..., activation_number: _Optional[int] = ..., worker: _Optional[str] = ..., step_count: _Optional[int] = ..., state: _Optional[bytes] = ..., resident: bool = ..., inbox_count: _Optional[int] = ..., inbox_messages: _Optional[_Iterable[_Union[PendingMessage, _Mapping]]] = ..., timer_count: _Optional[int] = ..., timers: _Optional[_Iterable[_Union[PendingMessage, _Mapping]]] = ..., undelivered_effect_count: _Optional[int] = ..., outboxes: _Optional[_Iterable[_Union[OutboxSummary, _Mapping]]] = ..., last_error: _Optional[str] = ..., failure_count: _Optional[int] = ..., running_method: _Optional[str] = ..., dead_letter_count: _Optional[int] = ..., dead_letters: _Optional[_Iterable[_Union[DeadLetter, _Mapping]]] = ..., request_count: _Optional[int] = ..., open_requests: _Optional[_Iterable[_Union[OpenRequest, _Mapping]]] = ..., paused: bool = ...) -> None: ...

class GetHistoryRequest(_message.Message):
    __slots__ = ["id", "limit", "page_token", "reverse", "table", "type"]
    ID_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    id: str
    limit: int
    page_token: str
    reverse: bool
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., table: _Optional[str] = ..., limit: _Optional[int] = ..., page_token: _Optional[str] = ..., reverse: bool = ...) -> None: ...

class GetHistoryResponse(_message.Message):
    __slots__ = ["is_recording", "next_page_token", "steps"]
    IS_RECORDING_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    is_recording: bool
    next_page_token: str
    steps: _containers.RepeatedCompositeFieldContainer[HistoryStep]
    def __init__(self, steps: _Optional[_Iterable[_Union[HistoryStep, _Mapping]]] = ..., next_page_token: _Optional[str] = ..., is_recording: bool = ...) -> None: ...

class HistoryEffect(_message.Message):
    __slots__ = ["idempotency_key", "is_request", "method", "sink", "workflow_id", "workflow_type"]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    IS_REQUEST_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_ID_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_TYPE_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    is_request: bool
    method: str
    sink: str
    workflow_id: str
    workflow_type: str
    def __init__(self, sink: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., workflow_type: _Optional[str] = ..., workflow_id: _Optional[str] = ..., method: _Optional[str] = ..., is_request: bool = ...) -> None: ...

class HistoryStep(_message.Message):
    __slots__ = ["activation_number", "cause", "completes", "deletes", "effects", "input", "input_bytes", "method", "reply", "request_id", "sender_id", "sender_type", "step_number", "time", "timer_name", "timer_names"]
    ACTIVATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    COMPLETES_FIELD_NUMBER: _ClassVar[int]
    DELETES_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    INPUT_BYTES_FIELD_NUMBER: _ClassVar[int]
    INPUT_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    REPLY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SENDER_ID_FIELD_NUMBER: _ClassVar[int]
    SENDER_TYPE_FIELD_NUMBER: _ClassVar[int]
    STEP_NUMBER_FIELD_NUMBER: _ClassVar[int]
    TIMER_NAMES_FIELD_NUMBER: _ClassVar[int]
    TIMER_NAME_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    activation_number: int
    cause: StepCause
    completes: bool
    deletes: bool
    effects: _containers.RepeatedCompositeFieldContainer[HistoryEffect]
    input: bytes
    input_bytes: int
    method: str
    reply: Reply
    request_id: str
    sender_id: str
    sender_type: str
    step_number: int
    time: _timestamp_pb2.Timestamp
    timer_name: str
    timer_names: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, step_number: _Optional[int] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., method: _Optional[str] = ..., cause: _Optional[_Union[StepCause, str]] = ..., request_id: _Optional[str] = ..., sender_type: _Optional[str] = ..., sender_id: _Optional[str] = ..., timer_name: _Optional[str] = ..., reply: _Optional[_Union[Reply, _Mapping]] = ..., activation_number: _Optional[int] = ..., input: _Optional[bytes] = ..., input_bytes: _Optional[int] = ..., effects: _Optional[_Iterable[_Union[HistoryEffect, _Mapping]]] = ..., timer_names: _Optional[_Iterable[str]] = ..., completes: bool = ..., deletes: bool = ...) -> None: ...

class ListRequest(_message.Message):
    __slots__ = ["limit", "page_token", "status", "stuck", "table", "type"]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    STUCK_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    limit: int
    page_token: str
    status: WorkflowStatus
    stuck: bool
    table: str
    type: str
    def __init__(self, table: _Optional[str] = ..., type: _Optional[str] = ..., status: _Optional[_Union[WorkflowStatus, str]] = ..., limit: _Optional[int] = ..., page_token: _Optional[str] = ..., stuck: bool = ...) -> None: ...

class ListResponse(_message.Message):
    __slots__ = ["next_page_token", "workflows"]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    WORKFLOWS_FIELD_NUMBER: _ClassVar[int]
    next_page_token: str
    workflows: _containers.RepeatedCompositeFieldContainer[WorkflowSummary]
    def __init__(self, workflows: _Optional[_Iterable[_Union[WorkflowSummary, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class ListTypesRequest(_message.Message):
    __slots__ = ["id", "table"]
    ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    id: str
    table: str
    def __init__(self, table: _Optional[str] = ..., id: _Optional[str] = ...) -> None: ...

class ListTypesResponse(_message.Message):
    __slots__ = ["is_truncated", "types"]
    IS_TRUNCATED_FIELD_NUMBER: _ClassVar[int]
    TYPES_FIELD_NUMBER: _ClassVar[int]
    is_truncated: bool
    types: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, types: _Optional[_Iterable[str]] = ..., is_truncated: bool = ...) -> None: ...

class OpenRequest(_message.Message):
    __slots__ = ["method", "reply", "time"]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    REPLY_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    method: str
    reply: Reply
    time: _timestamp_pb2.Timestamp
    def __init__(self, method: _Optional[str] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., reply: _Optional[_Union[Reply, _Mapping]] = ...) -> None: ...

class OutboxSummary(_message.Message):
    __slots__ = ["effect_count", "failure_count", "last_error", "sink", "workflow_id", "workflow_type"]
    EFFECT_COUNT_FIELD_NUMBER: _ClassVar[int]
    FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    LAST_ERROR_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_ID_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_TYPE_FIELD_NUMBER: _ClassVar[int]
    effect_count: int
    failure_count: int
    last_error: str
    sink: str
    workflow_id: str
    workflow_type: str
    def __init__(self, sink: _Optional[str] = ..., workflow_type: _Optional[str] = ..., workflow_id: _Optional[str] = ..., effect_count: _Optional[int] = ..., failure_count: _Optional[int] = ..., last_error: _Optional[str] = ...) -> None: ...

class PendingMessage(_message.Message):
    __slots__ = ["method", "time", "timer_name"]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    TIMER_NAME_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    method: str
    time: _timestamp_pb2.Timestamp
    timer_name: str
    def __init__(self, timer_name: _Optional[str] = ..., method: _Optional[str] = ..., time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class Reply(_message.Message):
    __slots__ = ["error", "idempotency_key", "name", "pending_count", "sink", "status", "workflow_id", "workflow_type"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    PENDING_COUNT_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_ID_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_TYPE_FIELD_NUMBER: _ClassVar[int]
    error: str
    idempotency_key: str
    name: str
    pending_count: int
    sink: str
    status: ReplyStatus
    workflow_id: str
    workflow_type: str
    def __init__(self, name: _Optional[str] = ..., status: _Optional[_Union[ReplyStatus, str]] = ..., error: _Optional[str] = ..., idempotency_key: _Optional[str] = ..., pending_count: _Optional[int] = ..., sink: _Optional[str] = ..., workflow_type: _Optional[str] = ..., workflow_id: _Optional[str] = ...) -> None: ...

class RetryRequest(_message.Message):
    __slots__ = ["id", "request_id", "skip_message", "table", "type"]
    ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    SKIP_MESSAGE_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    id: str
    request_id: str
    skip_message: bool
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., table: _Optional[str] = ..., skip_message: bool = ..., request_id: _Optional[str] = ...) -> None: ...

class RetryResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class SendRequest(_message.Message):
    __slots__ = ["delay", "id", "input", "metadata", "method", "request_id", "table", "type"]
    class MetadataEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    DELAY_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INPUT_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    delay: _duration_pb2.Duration
    id: str
    input: bytes
    metadata: _containers.ScalarMap[str, str]
    method: str
    request_id: str
    table: str
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., method: _Optional[str] = ..., input: _Optional[bytes] = ..., request_id: _Optional[str] = ..., table: _Optional[str] = ..., delay: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class SendResponse(_message.Message):
    __slots__ = []
    def __init__(self) -> None: ...

class WorkflowSummary(_message.Message):
    __slots__ = ["destination", "id", "status", "stuck_reason", "type"]
    DESTINATION_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    STUCK_REASON_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    destination: str
    id: str
    status: WorkflowStatus
    stuck_reason: StuckReason
    type: str
    def __init__(self, type: _Optional[str] = ..., id: _Optional[str] = ..., status: _Optional[_Union[WorkflowStatus, str]] = ..., stuck_reason: _Optional[_Union[StuckReason, str]] = ..., destination: _Optional[str] = ...) -> None: ...

class WorkflowStatus(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class StuckReason(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class ReplyStatus(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class StepCause(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
