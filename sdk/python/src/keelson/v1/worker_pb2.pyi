from keelson.v1 import store_pb2 as _store_pb2
from keelson.v1 import workflow_pb2 as _workflow_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
DISPOSITION_COMPLETE: Disposition
DISPOSITION_CONTINUE: Disposition
DISPOSITION_DELETE: Disposition
TASK_KIND_HANDLER: TaskKind
TASK_KIND_RESIDENT_STEP: TaskKind
TASK_KIND_RUN: TaskKind

class Assignment(_message.Message):
    __slots__ = ["nodes"]
    NODES_FIELD_NUMBER: _ClassVar[int]
    nodes: _containers.RepeatedCompositeFieldContainer[NodeAddress]
    def __init__(self, nodes: _Optional[_Iterable[_Union[NodeAddress, _Mapping]]] = ...) -> None: ...

class Change(_message.Message):
    __slots__ = ["configuration_number", "mutations", "partition_key", "purged", "time", "version"]
    CONFIGURATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_KEY_FIELD_NUMBER: _ClassVar[int]
    PURGED_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    configuration_number: int
    mutations: _containers.RepeatedCompositeFieldContainer[_store_pb2.Mutation]
    partition_key: str
    purged: bool
    time: int
    version: int
    def __init__(self, partition_key: _Optional[str] = ..., version: _Optional[int] = ..., configuration_number: _Optional[int] = ..., time: _Optional[int] = ..., mutations: _Optional[_Iterable[_Union[_store_pb2.Mutation, _Mapping]]] = ..., purged: bool = ...) -> None: ...

class Delivery(_message.Message):
    __slots__ = ["changes", "concurrency_limit", "effects", "failure_count", "gap", "id", "request_deadline_us", "request_timeout_ms", "sink", "subscription", "subscription_id", "table", "type", "workflow_id"]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    CONCURRENCY_LIMIT_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    GAP_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DEADLINE_US_FIELD_NUMBER: _ClassVar[int]
    REQUEST_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIPTION_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIPTION_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_ID_FIELD_NUMBER: _ClassVar[int]
    changes: _containers.RepeatedCompositeFieldContainer[Change]
    concurrency_limit: int
    effects: _containers.RepeatedCompositeFieldContainer[SinkEffect]
    failure_count: int
    gap: str
    id: int
    request_deadline_us: int
    request_timeout_ms: int
    sink: str
    subscription: str
    subscription_id: int
    table: str
    type: str
    workflow_id: str
    def __init__(self, id: _Optional[int] = ..., sink: _Optional[str] = ..., type: _Optional[str] = ..., workflow_id: _Optional[str] = ..., effects: _Optional[_Iterable[_Union[SinkEffect, _Mapping]]] = ..., table: _Optional[str] = ..., concurrency_limit: _Optional[int] = ..., request_timeout_ms: _Optional[int] = ..., request_deadline_us: _Optional[int] = ..., failure_count: _Optional[int] = ..., subscription: _Optional[str] = ..., changes: _Optional[_Iterable[_Union[Change, _Mapping]]] = ..., gap: _Optional[str] = ..., subscription_id: _Optional[int] = ...) -> None: ...

class DeliveryResult(_message.Message):
    __slots__ = ["counts_after_cancellation", "delivered_count", "error", "id", "is_permanent", "output"]
    COUNTS_AFTER_CANCELLATION_FIELD_NUMBER: _ClassVar[int]
    DELIVERED_COUNT_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    IS_PERMANENT_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_FIELD_NUMBER: _ClassVar[int]
    counts_after_cancellation: bool
    delivered_count: int
    error: str
    id: int
    is_permanent: bool
    output: bytes
    def __init__(self, id: _Optional[int] = ..., delivered_count: _Optional[int] = ..., error: _Optional[str] = ..., output: _Optional[bytes] = ..., is_permanent: bool = ..., counts_after_cancellation: bool = ...) -> None: ...

class Effect(_message.Message):
    __slots__ = ["business_key", "delay_ms", "method", "payload", "reply_target", "sink", "workflow_id", "workflow_type"]
    BUSINESS_KEY_FIELD_NUMBER: _ClassVar[int]
    DELAY_MS_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    REPLY_TARGET_FIELD_NUMBER: _ClassVar[int]
    SINK_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_ID_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_TYPE_FIELD_NUMBER: _ClassVar[int]
    business_key: str
    delay_ms: int
    method: str
    payload: bytes
    reply_target: ReplyTarget
    sink: str
    workflow_id: str
    workflow_type: str
    def __init__(self, sink: _Optional[str] = ..., payload: _Optional[bytes] = ..., workflow_type: _Optional[str] = ..., workflow_id: _Optional[str] = ..., method: _Optional[str] = ..., delay_ms: _Optional[int] = ..., business_key: _Optional[str] = ..., reply_target: _Optional[_Union[ReplyTarget, _Mapping]] = ...) -> None: ...

class ItemRead(_message.Message):
    __slots__ = ["get", "id", "scan", "task_id"]
    GET_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    TASK_ID_FIELD_NUMBER: _ClassVar[int]
    get: _store_pb2.GetRequest
    id: int
    scan: _store_pb2.ScanRequest
    task_id: int
    def __init__(self, id: _Optional[int] = ..., task_id: _Optional[int] = ..., get: _Optional[_Union[_store_pb2.GetRequest, _Mapping]] = ..., scan: _Optional[_Union[_store_pb2.ScanRequest, _Mapping]] = ...) -> None: ...

class ItemReadResult(_message.Message):
    __slots__ = ["error", "get", "id", "scan"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    GET_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    SCAN_FIELD_NUMBER: _ClassVar[int]
    error: str
    get: _store_pb2.GetResponse
    id: int
    scan: _store_pb2.ScanResponse
    def __init__(self, id: _Optional[int] = ..., error: _Optional[str] = ..., get: _Optional[_Union[_store_pb2.GetResponse, _Mapping]] = ..., scan: _Optional[_Union[_store_pb2.ScanResponse, _Mapping]] = ...) -> None: ...

class NodeAddress(_message.Message):
    __slots__ = ["address", "http_address"]
    ADDRESS_FIELD_NUMBER: _ClassVar[int]
    HTTP_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    address: str
    http_address: str
    def __init__(self, address: _Optional[str] = ..., http_address: _Optional[str] = ...) -> None: ...

class NodeBatch(_message.Message):
    __slots__ = ["assignment", "cancelled_ids", "deliveries", "drained", "error", "invitations", "ping", "read_results", "step_outcomes", "tasks"]
    ASSIGNMENT_FIELD_NUMBER: _ClassVar[int]
    CANCELLED_IDS_FIELD_NUMBER: _ClassVar[int]
    DELIVERIES_FIELD_NUMBER: _ClassVar[int]
    DRAINED_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    INVITATIONS_FIELD_NUMBER: _ClassVar[int]
    PING_FIELD_NUMBER: _ClassVar[int]
    READ_RESULTS_FIELD_NUMBER: _ClassVar[int]
    STEP_OUTCOMES_FIELD_NUMBER: _ClassVar[int]
    TASKS_FIELD_NUMBER: _ClassVar[int]
    assignment: Assignment
    cancelled_ids: _containers.RepeatedScalarFieldContainer[int]
    deliveries: _containers.RepeatedCompositeFieldContainer[Delivery]
    drained: bool
    error: str
    invitations: _containers.RepeatedCompositeFieldContainer[NodeAddress]
    ping: bool
    read_results: _containers.RepeatedCompositeFieldContainer[ItemReadResult]
    step_outcomes: _containers.RepeatedCompositeFieldContainer[StepOutcome]
    tasks: _containers.RepeatedCompositeFieldContainer[Task]
    def __init__(self, tasks: _Optional[_Iterable[_Union[Task, _Mapping]]] = ..., read_results: _Optional[_Iterable[_Union[ItemReadResult, _Mapping]]] = ..., step_outcomes: _Optional[_Iterable[_Union[StepOutcome, _Mapping]]] = ..., deliveries: _Optional[_Iterable[_Union[Delivery, _Mapping]]] = ..., cancelled_ids: _Optional[_Iterable[int]] = ..., assignment: _Optional[_Union[Assignment, _Mapping]] = ..., invitations: _Optional[_Iterable[_Union[NodeAddress, _Mapping]]] = ..., ping: bool = ..., drained: bool = ..., error: _Optional[str] = ...) -> None: ...

class Registration(_message.Message):
    __slots__ = ["discover", "follows_link_failure", "ping_timeout_ms", "retired_task_count", "sinks", "subscriptions", "supports_concurrency_limits", "tables", "types", "worker_name"]
    DISCOVER_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_LINK_FAILURE_FIELD_NUMBER: _ClassVar[int]
    PING_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    RETIRED_TASK_COUNT_FIELD_NUMBER: _ClassVar[int]
    SINKS_FIELD_NUMBER: _ClassVar[int]
    SUBSCRIPTIONS_FIELD_NUMBER: _ClassVar[int]
    SUPPORTS_CONCURRENCY_LIMITS_FIELD_NUMBER: _ClassVar[int]
    TABLES_FIELD_NUMBER: _ClassVar[int]
    TYPES_FIELD_NUMBER: _ClassVar[int]
    WORKER_NAME_FIELD_NUMBER: _ClassVar[int]
    discover: bool
    follows_link_failure: bool
    ping_timeout_ms: int
    retired_task_count: int
    sinks: _containers.RepeatedScalarFieldContainer[str]
    subscriptions: _containers.RepeatedScalarFieldContainer[str]
    supports_concurrency_limits: bool
    tables: _containers.RepeatedScalarFieldContainer[str]
    types: _containers.RepeatedCompositeFieldContainer[WorkflowType]
    worker_name: str
    def __init__(self, worker_name: _Optional[str] = ..., discover: bool = ..., types: _Optional[_Iterable[_Union[WorkflowType, _Mapping]]] = ..., sinks: _Optional[_Iterable[str]] = ..., retired_task_count: _Optional[int] = ..., tables: _Optional[_Iterable[str]] = ..., supports_concurrency_limits: bool = ..., follows_link_failure: bool = ..., ping_timeout_ms: _Optional[int] = ..., subscriptions: _Optional[_Iterable[str]] = ...) -> None: ...

class ReplyTarget(_message.Message):
    __slots__ = ["method", "name", "timeout_ms"]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    method: str
    name: str
    timeout_ms: int
    def __init__(self, name: _Optional[str] = ..., method: _Optional[str] = ..., timeout_ms: _Optional[int] = ...) -> None: ...

class SinkEffect(_message.Message):
    __slots__ = ["idempotency_key", "metadata", "payload"]
    class MetadataEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    IDEMPOTENCY_KEY_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    PAYLOAD_FIELD_NUMBER: _ClassVar[int]
    idempotency_key: str
    metadata: _containers.ScalarMap[str, str]
    payload: bytes
    def __init__(self, idempotency_key: _Optional[str] = ..., payload: _Optional[bytes] = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class StepOutcome(_message.Message):
    __slots__ = ["error", "fenced", "id"]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    FENCED_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    error: str
    fenced: bool
    id: int
    def __init__(self, id: _Optional[int] = ..., error: _Optional[str] = ..., fenced: bool = ...) -> None: ...

class StepRequest(_message.Message):
    __slots__ = ["id", "run_task_id"]
    ID_FIELD_NUMBER: _ClassVar[int]
    RUN_TASK_ID_FIELD_NUMBER: _ClassVar[int]
    id: int
    run_task_id: int
    def __init__(self, id: _Optional[int] = ..., run_task_id: _Optional[int] = ...) -> None: ...

class Task(_message.Message):
    __slots__ = ["accepts_business_keys", "accepts_expiry", "accepts_requests", "activation_number", "concurrency_limit", "failure_count", "id", "input", "is_background", "kind", "metadata", "method", "reply", "request_deadline_us", "state", "step_count", "step_request_id", "table", "time", "type", "workflow_id"]
    class MetadataEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    ACCEPTS_BUSINESS_KEYS_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_EXPIRY_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_REQUESTS_FIELD_NUMBER: _ClassVar[int]
    ACTIVATION_NUMBER_FIELD_NUMBER: _ClassVar[int]
    CONCURRENCY_LIMIT_FIELD_NUMBER: _ClassVar[int]
    FAILURE_COUNT_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INPUT_FIELD_NUMBER: _ClassVar[int]
    IS_BACKGROUND_FIELD_NUMBER: _ClassVar[int]
    KIND_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    REPLY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_DEADLINE_US_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    STEP_COUNT_FIELD_NUMBER: _ClassVar[int]
    STEP_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    TIME_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_ID_FIELD_NUMBER: _ClassVar[int]
    accepts_business_keys: bool
    accepts_expiry: bool
    accepts_requests: bool
    activation_number: int
    concurrency_limit: int
    failure_count: int
    id: int
    input: bytes
    is_background: bool
    kind: TaskKind
    metadata: _containers.ScalarMap[str, str]
    method: str
    reply: _workflow_pb2.Reply
    request_deadline_us: int
    state: bytes
    step_count: int
    step_request_id: int
    table: str
    time: int
    type: str
    workflow_id: str
    def __init__(self, id: _Optional[int] = ..., kind: _Optional[_Union[TaskKind, str]] = ..., type: _Optional[str] = ..., workflow_id: _Optional[str] = ..., activation_number: _Optional[int] = ..., method: _Optional[str] = ..., input: _Optional[bytes] = ..., state: _Optional[bytes] = ..., step_count: _Optional[int] = ..., time: _Optional[int] = ..., failure_count: _Optional[int] = ..., step_request_id: _Optional[int] = ..., table: _Optional[str] = ..., accepts_business_keys: bool = ..., accepts_expiry: bool = ..., concurrency_limit: _Optional[int] = ..., reply: _Optional[_Union[_workflow_pb2.Reply, _Mapping]] = ..., accepts_requests: bool = ..., request_deadline_us: _Optional[int] = ..., is_background: bool = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class TaskResult(_message.Message):
    __slots__ = ["conditions", "disposition", "effects", "error", "id", "metadata", "missed_deadline", "mutations", "output", "replaces_metadata", "state", "state_with_defaults", "timers"]
    class MetadataEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    DISPOSITION_FIELD_NUMBER: _ClassVar[int]
    EFFECTS_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    MISSED_DEADLINE_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    OUTPUT_FIELD_NUMBER: _ClassVar[int]
    REPLACES_METADATA_FIELD_NUMBER: _ClassVar[int]
    STATE_FIELD_NUMBER: _ClassVar[int]
    STATE_WITH_DEFAULTS_FIELD_NUMBER: _ClassVar[int]
    TIMERS_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[_store_pb2.Condition]
    disposition: Disposition
    effects: _containers.RepeatedCompositeFieldContainer[Effect]
    error: str
    id: int
    metadata: _containers.ScalarMap[str, str]
    missed_deadline: bool
    mutations: _containers.RepeatedCompositeFieldContainer[_store_pb2.Mutation]
    output: bytes
    replaces_metadata: bool
    state: bytes
    state_with_defaults: bytes
    timers: _containers.RepeatedCompositeFieldContainer[TimerChange]
    def __init__(self, id: _Optional[int] = ..., error: _Optional[str] = ..., output: _Optional[bytes] = ..., state: _Optional[bytes] = ..., conditions: _Optional[_Iterable[_Union[_store_pb2.Condition, _Mapping]]] = ..., mutations: _Optional[_Iterable[_Union[_store_pb2.Mutation, _Mapping]]] = ..., timers: _Optional[_Iterable[_Union[TimerChange, _Mapping]]] = ..., effects: _Optional[_Iterable[_Union[Effect, _Mapping]]] = ..., disposition: _Optional[_Union[Disposition, str]] = ..., state_with_defaults: _Optional[bytes] = ..., missed_deadline: bool = ..., replaces_metadata: bool = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class TimerChange(_message.Message):
    __slots__ = ["cancel", "due_time", "input", "method", "name", "relative"]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    DUE_TIME_FIELD_NUMBER: _ClassVar[int]
    INPUT_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    RELATIVE_FIELD_NUMBER: _ClassVar[int]
    cancel: bool
    due_time: int
    input: bytes
    method: str
    name: str
    relative: bool
    def __init__(self, name: _Optional[str] = ..., cancel: bool = ..., due_time: _Optional[int] = ..., method: _Optional[str] = ..., input: _Optional[bytes] = ..., relative: bool = ...) -> None: ...

class WorkerBatch(_message.Message):
    __slots__ = ["clock_us", "delivery_results", "drain", "ping_grace_period_ms", "reads", "registration", "results", "step_requests"]
    CLOCK_US_FIELD_NUMBER: _ClassVar[int]
    DELIVERY_RESULTS_FIELD_NUMBER: _ClassVar[int]
    DRAIN_FIELD_NUMBER: _ClassVar[int]
    PING_GRACE_PERIOD_MS_FIELD_NUMBER: _ClassVar[int]
    READS_FIELD_NUMBER: _ClassVar[int]
    REGISTRATION_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    STEP_REQUESTS_FIELD_NUMBER: _ClassVar[int]
    clock_us: int
    delivery_results: _containers.RepeatedCompositeFieldContainer[DeliveryResult]
    drain: bool
    ping_grace_period_ms: int
    reads: _containers.RepeatedCompositeFieldContainer[ItemRead]
    registration: Registration
    results: _containers.RepeatedCompositeFieldContainer[TaskResult]
    step_requests: _containers.RepeatedCompositeFieldContainer[StepRequest]
    def __init__(self, registration: _Optional[_Union[Registration, _Mapping]] = ..., results: _Optional[_Iterable[_Union[TaskResult, _Mapping]]] = ..., reads: _Optional[_Iterable[_Union[ItemRead, _Mapping]]] = ..., step_requests: _Optional[_Iterable[_Union[StepRequest, _Mapping]]] = ..., delivery_results: _Optional[_Iterable[_Union[DeliveryResult, _Mapping]]] = ..., drain: bool = ..., clock_us: _Optional[int] = ..., ping_grace_period_ms: _Optional[int] = ...) -> None: ...

class WorkflowType(_message.Message):
    __slots__ = ["handler_timeout_ms", "max_attempts", "methods", "name", "resident", "resident_ids", "resident_table"]
    HANDLER_TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    MAX_ATTEMPTS_FIELD_NUMBER: _ClassVar[int]
    METHODS_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_IDS_FIELD_NUMBER: _ClassVar[int]
    RESIDENT_TABLE_FIELD_NUMBER: _ClassVar[int]
    handler_timeout_ms: int
    max_attempts: int
    methods: _containers.RepeatedScalarFieldContainer[str]
    name: str
    resident: bool
    resident_ids: _containers.RepeatedScalarFieldContainer[str]
    resident_table: str
    def __init__(self, name: _Optional[str] = ..., methods: _Optional[_Iterable[str]] = ..., handler_timeout_ms: _Optional[int] = ..., max_attempts: _Optional[int] = ..., resident: bool = ..., resident_ids: _Optional[_Iterable[str]] = ..., resident_table: _Optional[str] = ...) -> None: ...

class TaskKind(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []

class Disposition(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
