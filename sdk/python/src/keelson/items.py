"""Items, and the conditions and mutations of a write."""

import dataclasses
import itertools
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta

from keelson.v1 import store_pb2

MAX_DELAY = timedelta(days=100 * 365)
_SCAN_PAGE_SIZE = 1000


@dataclasses.dataclass(frozen=True, slots=True)
class Item:
    sort_key: str
    value: bytes
    version: int
    expire_time: datetime | None


@dataclasses.dataclass(frozen=True, slots=True)
class ChangedItem:
    """An item in the change feed. value is None if it was deleted, and an increment shows its result."""

    sort_key: str
    value: bytes | None
    expire_time: datetime | None


@dataclasses.dataclass(frozen=True, slots=True)
class Condition:
    """Requires an item to have a version. Version 0 requires it to be absent."""

    sort_key: str
    version: int


@dataclasses.dataclass(frozen=True, slots=True)
class Put:
    """Stores a str as UTF-8. Without ttl, expire_time and never_expires, the item gets the table's time to live."""

    sort_key: str
    value: bytes | str
    _: dataclasses.KW_ONLY
    ttl: timedelta | None = None
    expire_time: datetime | None = None
    never_expires: bool = False


@dataclasses.dataclass(frozen=True, slots=True)
class Delete:
    sort_key: str


@dataclasses.dataclass(frozen=True, slots=True)
class Increment:
    """Without ttl, the counter keeps its expiry time."""

    sort_key: str
    delta: int = 1
    _: dataclasses.KW_ONLY
    ttl: timedelta | None = None


Mutation = Put | Delete | Increment


def check_string(name: str, text: str) -> str:
    """Protobuf would send None as the empty string, which names another item."""
    if not isinstance(text, str):
        raise TypeError(f"{name} has the type {type(text).__name__}, expected str")
    return text


def check_integer(name: str, number: int) -> int:
    if not isinstance(number, int) or isinstance(number, bool):
        raise TypeError(f"{name} has the type {type(number).__name__}, expected int")
    return number


def check_delay(name: str, delay: timedelta) -> timedelta:
    if not isinstance(delay, timedelta):
        raise TypeError(f"{name} has the type {type(delay).__name__}, expected timedelta")
    if not timedelta() <= delay <= MAX_DELAY:
        raise ValueError(f"{name} is {delay}; it must be from 0 to 100 years")
    return delay


def check_time(name: str, time: datetime) -> datetime:
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise TypeError(f"{name} is {time!r}, expected a datetime with a time zone")
    return time


def encode_condition(condition: Condition) -> store_pb2.Condition:
    return store_pb2.Condition(
        sort_key=check_string("sort_key", condition.sort_key), version=check_integer("version", condition.version)
    )


def encode_mutation(mutation: Mutation) -> store_pb2.Mutation:
    if not isinstance(mutation, Mutation):
        raise TypeError(f"a mutation has the type {type(mutation).__name__}, expected Put, Delete or Increment")
    encoded, sort_key = store_pb2.Mutation(), check_string("sort_key", mutation.sort_key)
    if isinstance(mutation, Delete):
        encoded.delete.sort_key = sort_key
    elif isinstance(mutation, Increment):
        encoded.increment.sort_key, encoded.increment.delta = sort_key, check_integer("delta", mutation.delta)
        if mutation.ttl is not None:
            encoded.increment.ttl.FromTimedelta(check_delay("ttl", mutation.ttl))
    else:
        put, value = encoded.put, mutation.value
        put.sort_key, put.never_expires = sort_key, mutation.never_expires
        put.value = value.encode() if isinstance(value, str) else value
        if mutation.ttl is not None:
            put.ttl.FromTimedelta(check_delay("ttl", mutation.ttl))
        if mutation.expire_time is not None:
            put.expire_time.FromDatetime(check_time("expire_time", mutation.expire_time).astimezone(UTC))
    return encoded


def _decode_expire_time(message: store_pb2.Item | store_pb2.Put) -> datetime | None:
    return message.expire_time.ToDatetime(UTC) if message.HasField("expire_time") else None


def decode_item(item: store_pb2.Item) -> Item:
    return Item(item.sort_key, item.value, item.version, _decode_expire_time(item))


def decode_get_response(response: store_pb2.GetResponse) -> Item | None:
    return decode_item(response.item) if response.HasField("item") else None


def decode_changed_item(mutation: store_pb2.Mutation) -> ChangedItem:
    if mutation.HasField("delete"):
        return ChangedItem(mutation.delete.sort_key, None, None)
    return ChangedItem(mutation.put.sort_key, mutation.put.value, _decode_expire_time(mutation.put))


def scan_pages(
    fetch_page: Callable[[store_pb2.ScanRequest], store_pb2.ScanResponse],
    request: store_pb2.ScanRequest,
    limit: int | None,
) -> Iterator[Item]:
    """Yields the items of consecutive pages."""
    if limit is not None and check_integer("limit", limit) < 0:
        raise ValueError(f"limit is {limit}; it must not be negative")
    request.limit = min(limit or _SCAN_PAGE_SIZE, _SCAN_PAGE_SIZE)

    def generate_items() -> Iterator[Item]:
        while True:
            page = fetch_page(request)
            yield from map(decode_item, page.items)
            if not page.next_page_token:
                return
            request.page_token = page.next_page_token

    return itertools.islice(generate_items(), limit)
