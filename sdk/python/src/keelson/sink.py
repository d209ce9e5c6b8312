"""What sinks and subscriptions receive."""

import dataclasses
import threading
from collections.abc import Callable, Mapping
from datetime import datetime
from typing import Any, Generic, TypeVar

from keelson._signature import check_function
from keelson.items import ChangedItem

Payload = TypeVar("Payload")


@dataclasses.dataclass(frozen=True, slots=True, kw_only=True)
class Effect(Generic[Payload]):
    """One attempt to deliver a committed effect. The annotation of the sink's parameter decodes payload.

    Attributes:
        idempotency_key: The same on every attempt, and different for every other effect that does not share its
            business key.
        metadata: That of the step that emitted the effect.
        failure_count: The number of consecutive failed attempts before this one.
        deadline: For a request, the value of time.monotonic() at which it times out.
        cancelled: Is set when this attempt is abandoned. The effect is repeated if the sink finds it set.
    """

    idempotency_key: str
    payload: Payload
    table: str
    workflow_type: str
    workflow_id: str
    metadata: Mapping[str, str]
    failure_count: int
    deadline: float | None
    cancelled: threading.Event


Sink = Callable[[Effect[Any]], object]
"""Receives effects at least once. After an exception the delivery is repeated. Its result is the reply to a request."""


@dataclasses.dataclass(frozen=True, slots=True, kw_only=True)
class Change:
    """One committed write, step or purge of one partition key.

    It can arrive more than once: drop it unless (configuration_number, version) is above that of the key's last one.
    time is the Unix epoch if the primary was waiting for the cluster's time, as after a reboot.
    """

    table: str
    partition_key: str
    configuration_number: int
    version: int
    time: datetime
    mutations: list[ChangedItem]
    is_purge: bool


@dataclasses.dataclass(frozen=True, slots=True)
class Subscription:
    """The consumer of a subscription that `keelson subscription create` has created.

    Attributes:
        handle_changes: Receives changes of one partition, in order. After an exception it receives them again.
        handle_gap: Receives the table and the reason, repeatedly, if the subscription has lost changes and stopped.
            One that replaces the subscription that this worker has served counts as such, until the worker restarts.
    """

    handle_changes: Callable[[list[Change]], object]
    handle_gap: Callable[[str, str], object] | None = None

    def __post_init__(self) -> None:
        check_function(self.handle_changes)
        if self.handle_gap:
            check_function(self.handle_gap)
