from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import timestamp_pb2 as _timestamp_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Condition(_message.Message):
    __slots__ = ["sort_key", "version"]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    sort_key: str
    version: int
    def __init__(self, sort_key: _Optional[str] = ..., version: _Optional[int] = ...) -> None: ...

class Delete(_message.Message):
    __slots__ = ["sort_key"]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    sort_key: str
    def __init__(self, sort_key: _Optional[str] = ...) -> None: ...

class GetRequest(_message.Message):
    __slots__ = ["partition_key", "sort_key", "table"]
    PARTITION_KEY_FIELD_NUMBER: _ClassVar[int]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    partition_key: str
    sort_key: str
    table: str
    def __init__(self, table: _Optional[str] = ..., partition_key: _Optional[str] = ..., sort_key: _Optional[str] = ...) -> None: ...

class GetResponse(_message.Message):
    __slots__ = ["item"]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    item: Item
    def __init__(self, item: _Optional[_Union[Item, _Mapping]] = ...) -> None: ...

class Increment(_message.Message):
    __slots__ = ["delta", "sort_key", "ttl"]
    DELTA_FIELD_NUMBER: _ClassVar[int]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    delta: int
    sort_key: str
    ttl: _duration_pb2.Duration
    def __init__(self, sort_key: _Optional[str] = ..., delta: _Optional[int] = ..., ttl: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ...) -> None: ...

class Item(_message.Message):
    __slots__ = ["expire_time", "sort_key", "value", "version"]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    expire_time: _timestamp_pb2.Timestamp
    sort_key: str
    value: bytes
    version: int
    def __init__(self, sort_key: _Optional[str] = ..., value: _Optional[bytes] = ..., version: _Optional[int] = ..., expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ...) -> None: ...

class ItemGroup(_message.Message):
    __slots__ = ["items", "partition_key"]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_KEY_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Item]
    partition_key: str
    def __init__(self, partition_key: _Optional[str] = ..., items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ...) -> None: ...

class Mutation(_message.Message):
    __slots__ = ["delete", "increment", "put"]
    DELETE_FIELD_NUMBER: _ClassVar[int]
    INCREMENT_FIELD_NUMBER: _ClassVar[int]
    PUT_FIELD_NUMBER: _ClassVar[int]
    delete: Delete
    increment: Increment
    put: Put
    def __init__(self, put: _Optional[_Union[Put, _Mapping]] = ..., delete: _Optional[_Union[Delete, _Mapping]] = ..., increment: _Optional[_Union[Increment, _Mapping]] = ...) -> None: ...

class PurgeRequest(_message.Message):
    __slots__ = ["partition_key", "request_id", "table"]
    PARTITION_KEY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    partition_key: str
    request_id: str
    table: str
    def __init__(self, table: _Optional[str] = ..., partition_key: _Optional[str] = ..., request_id: _Optional[str] = ...) -> None: ...

class PurgeResponse(_message.Message):
    __slots__ = ["undelivered_effect_count", "workflow_count"]
    UNDELIVERED_EFFECT_COUNT_FIELD_NUMBER: _ClassVar[int]
    WORKFLOW_COUNT_FIELD_NUMBER: _ClassVar[int]
    undelivered_effect_count: int
    workflow_count: int
    def __init__(self, workflow_count: _Optional[int] = ..., undelivered_effect_count: _Optional[int] = ...) -> None: ...

class Put(_message.Message):
    __slots__ = ["expire_time", "never_expires", "sort_key", "ttl", "value"]
    EXPIRE_TIME_FIELD_NUMBER: _ClassVar[int]
    NEVER_EXPIRES_FIELD_NUMBER: _ClassVar[int]
    SORT_KEY_FIELD_NUMBER: _ClassVar[int]
    TTL_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    expire_time: _timestamp_pb2.Timestamp
    never_expires: bool
    sort_key: str
    ttl: _duration_pb2.Duration
    value: bytes
    def __init__(self, sort_key: _Optional[str] = ..., value: _Optional[bytes] = ..., ttl: _Optional[_Union[_duration_pb2.Duration, _Mapping]] = ..., expire_time: _Optional[_Union[_timestamp_pb2.Timestamp, _Mapping]] = ..., never_expires: bool = ...) -> None: ...

class ScanRequest(_message.Message):
    __slots__ = ["end_key", "limit", "page_token", "partition_key", "reverse", "start_key", "table"]
    END_KEY_FIELD_NUMBER: _ClassVar[int]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    PARTITION_KEY_FIELD_NUMBER: _ClassVar[int]
    REVERSE_FIELD_NUMBER: _ClassVar[int]
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    end_key: str
    limit: int
    page_token: str
    partition_key: str
    reverse: bool
    start_key: str
    table: str
    def __init__(self, table: _Optional[str] = ..., partition_key: _Optional[str] = ..., start_key: _Optional[str] = ..., end_key: _Optional[str] = ..., reverse: bool = ..., limit: _Optional[int] = ..., page_token: _Optional[str] = ...) -> None: ...

class ScanResponse(_message.Message):
    __slots__ = ["items", "next_page_token"]
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Item]
    next_page_token: str
    def __init__(self, items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class ScanTableRequest(_message.Message):
    __slots__ = ["limit", "page_token", "segment", "segment_count", "table"]
    LIMIT_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    SEGMENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    SEGMENT_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    limit: int
    page_token: str
    segment: int
    segment_count: int
    table: str
    def __init__(self, table: _Optional[str] = ..., segment_count: _Optional[int] = ..., segment: _Optional[int] = ..., limit: _Optional[int] = ..., page_token: _Optional[str] = ...) -> None: ...

class ScanTableResponse(_message.Message):
    __slots__ = ["groups", "next_page_token"]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    groups: _containers.RepeatedCompositeFieldContainer[ItemGroup]
    next_page_token: str
    def __init__(self, groups: _Optional[_Iterable[_Union[ItemGroup, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class WriteRequest(_message.Message):
    __slots__ = ["conditions", "mutations", "partition_key", "request_id", "table"]
    CONDITIONS_FIELD_NUMBER: _ClassVar[int]
    MUTATIONS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_KEY_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    TABLE_FIELD_NUMBER: _ClassVar[int]
    conditions: _containers.RepeatedCompositeFieldContainer[Condition]
    mutations: _containers.RepeatedCompositeFieldContainer[Mutation]
    partition_key: str
    request_id: str
    table: str
    def __init__(self, table: _Optional[str] = ..., partition_key: _Optional[str] = ..., request_id: _Optional[str] = ..., conditions: _Optional[_Iterable[_Union[Condition, _Mapping]]] = ..., mutations: _Optional[_Iterable[_Union[Mutation, _Mapping]]] = ...) -> None: ...

class WriteResponse(_message.Message):
    __slots__ = ["counters", "version"]
    COUNTERS_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    counters: _containers.RepeatedScalarFieldContainer[int]
    version: int
    def __init__(self, version: _Optional[int] = ..., counters: _Optional[_Iterable[int]] = ...) -> None: ...
