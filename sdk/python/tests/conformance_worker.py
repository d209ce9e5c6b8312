"""The program that test/conformance/README.md specifies."""

import json
import os
import signal
import time
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import keelson

NAME = os.environ["CONFORMANCE_WORKER"]
DIRECTORY = Path(os.environ["CONFORMANCE_DIRECTORY"])
ENDPOINTS = os.environ["KEELSON_HTTP_ENDPOINTS"].split(",")

client = keelson.Client(ENDPOINTS)
events = os.open(DIRECTORY / "events.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)


def record_event(event: str, workflow_id: str, key: str = "", value: str = "") -> None:
    line = json.dumps({"event": event, "worker": NAME, "workflow_id": workflow_id, "key": key, "value": value})
    os.write(events, f"{line}\n".encode())


@dataclass
class State:
    log: list[str] = field(default_factory=list)


@dataclass
class Action:
    op: str
    key: str = ""
    value: str = ""
    number: int = 0
    actions: "list[Action]" = field(default_factory=list)


@dataclass
class Output:
    log: list[str]
    reads: list[str]
    worker: str


conformance = keelson.WorkflowType("conformance", State, handler_timeout=timedelta(seconds=2), max_attempts=3)


@conformance.handle
def execute(step: keelson.Step[State], actions: list[Action]) -> Output:
    reads = [read for action in actions for read in execute_action(step, action)]
    return Output(step.state.log, reads, NAME)


execute_for_log = keelson.Method[list[Action], State]("conformance", "execute", State)


@conformance.handle_reply
def log_reply(step: keelson.Step[State], reply: keelson.Reply[State]) -> None:
    detail = ",".join(reply.output.log) if reply.output else reply.error
    destination = reply.sink or reply.workflow_id
    step.state.log.append(f"{reply.name} {reply.status.name.lower()} {reply.pending_count} {destination} {detail}")
    step.put_item(f"key/{reply.name}", reply.idempotency_key)


def execute_action(step: keelson.Step[State], action: Action) -> list[str]:
    key, value, delay = action.key, action.value, timedelta(milliseconds=action.number)
    match action.op:
        case "append":
            step.state.log.append(value)
        case "fail":
            if step.failure_count <= action.number:
                raise ValueError(value)
        case "panic":
            raise SystemExit(value)
        case "sleep":
            record_event("sleeping", step.workflow_id)
            time.sleep(delay.total_seconds())
        case "await_cancel":
            step.cancelled.wait()
            record_event("cancelled", step.workflow_id)
        case "emit":
            step.emit("conformance", value)
        case "emit_with_key":
            step.emit("conformance", value, business_key=key)
        case "send":
            step.send(execute, key, action.actions, delay=delay)
        case "request_sink":
            step.request_sink("conformance_reply", value, on_reply=log_reply, timeout=delay, name=key)
        case "request_workflow":
            step.request_workflow(execute_for_log, key, action.actions, on_reply=log_reply, timeout=delay, name=value)
        case "set_timer":
            step.set_timer(key, delay, execute, action.actions)
        case "cancel_timer":
            step.cancel_timer(key)
        case "put":
            step.put_item(key, value)
        case "delete":
            step.delete_item(key)
        case "increment":
            step.increment_item(key, action.number)
        case "require":
            step.require_version(key, action.number)
        case "get":
            item = step.get_item(key)
            return [item.value.decode() if item else ""]
        case "get_long_key":
            step.get_item("x" * action.number)
        case "scan":
            return [f"{item.sort_key}={item.value.decode()}" for item in step.scan_items(start_key=key, end_key=value)]
        case "call":
            return client.call(execute, key, action.actions, request_id=value).log
        case "query":
            metadata = {"trace": value}
            return client.call(
                execute, key, action.actions, read_only=True, require_existing=True, metadata=metadata
            ).reads
        case "get_trace":
            return [step.metadata.get("trace", "")]
        case "set_trace":
            step.set_metadata({"trace": step.metadata["trace"] + value})
        case "complete":
            step.complete_workflow()
        case "delete_workflow":
            step.delete_workflow()
        case _:
            raise ValueError(f"op {action.op!r} is unknown")
    return []


def record_delivery(effect: keelson.Effect[str]) -> None:
    if (DIRECTORY / "sink-down").exists():
        raise ConnectionError("the sink is down")
    if "trace" in effect.metadata:
        record_event("traced", effect.workflow_id, "", effect.metadata["trace"])
    record_event("delivered", effect.workflow_id, effect.idempotency_key, effect.payload)


def answer_request(effect: keelson.Effect[str]) -> State:
    record_event("attempted", effect.workflow_id, effect.idempotency_key, effect.payload)
    if effect.payload == "decline":
        raise keelson.PermanentError("declined")
    if effect.payload == "hang":
        effect.cancelled.wait(effect.deadline and effect.deadline - time.monotonic())
        raise TimeoutError
    if effect.payload == "down" or (effect.payload == "retry" and effect.failure_count == 0):
        raise ConnectionError("the provider is down")
    return State([effect.payload])


def format_mutation(mutation: keelson.ChangedItem) -> str:
    if mutation.value is None:
        return f"-{mutation.sort_key}"
    text = f"{mutation.sort_key}={mutation.value.decode()}"
    if mutation.expire_time is None:
        return text
    return f"{text}@{(mutation.expire_time - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1)}"


def record_changes(changes: list[keelson.Change]) -> None:
    if (DIRECTORY / "subscription-down").exists():
        raise ConnectionError("the subscription is down")
    for change in changes:
        value = "purged" if change.is_purge else " ".join(map(format_mutation, change.mutations))
        record_event("changed", change.partition_key, str(change.version), value)


def run_resident(resident: keelson.Resident[State]) -> None:
    record_event("run_started", resident.workflow_id)
    resident.commit_step(lambda step: step.state.log.append(NAME))
    resident.cancelled.wait()
    record_event("run_cancelled", resident.workflow_id)


resident_type = keelson.WorkflowType("conformance_resident", State)
resident_type.set_run(run_resident, singleton_ids=["singleton"])


@dataclass
class Owner:
    name: str = ""
    visits: int = 0
    unknown: keelson.UnknownFields = field(default_factory=dict)


@dataclass
class Parcel:
    id: str
    visits: int
    unknown: keelson.UnknownFields = field(default_factory=dict)


@dataclass
class Values:
    cents: int = 0
    owner: Owner = field(default_factory=Owner)
    parcels: list[Parcel] = field(default_factory=list)


@dataclass
class Visit:
    cents: int
    name: str | None = None


values = keelson.WorkflowType("conformance_values", Values)


@values.handle
def visit(step: keelson.Step[Values], visit: Visit) -> None:
    step.state.cents += visit.cents
    step.state.owner.name = visit.name or step.state.owner.name
    step.state.owner.visits += 1
    for parcel in step.state.parcels:
        parcel.visits += 1


@values.handle
def store_lossy_value(step: keelson.Step[Values]) -> None:
    step.state.owner.name = {1: "json.dumps would turn this key into a string"}  # type: ignore[assignment]


@values.handle
def schedule(step: keelson.Step[Values], year: int) -> None:
    # A datetime cannot have every year of the suite. The calendar repeats every 146,097 days.
    cycle_count, year_in_cycle = divmod(year - 2000, 400)
    delay = datetime(2000 + year_in_cycle, 1, 1, tzinfo=UTC) - step.time + cycle_count * timedelta(days=146_097)
    step.set_timer("due", delay, visit, Visit(1))


@dataclass
class Corpus:
    any: Any = None
    number: float = field(default=0.0, metadata={"json": "float"})
    integer: int = 0
    text: str = ""
    data: bytes = b""
    time: datetime | None = None
    visits: int = 0


def visit_corpus(step: keelson.Step[Corpus]) -> Corpus:
    step.state.visits += 1
    return step.state


def store_corpus(step: keelson.Step[Corpus], state: Corpus) -> Corpus:
    step.state = state
    return step.state


corpus = keelson.WorkflowType("conformance_corpus", Corpus)
corpus.handle(visit_corpus, name=f"visit_{NAME}")
corpus.handle(store_corpus, name=f"store_{NAME}")


@dataclass
class Backlog:
    pass


backlog = keelson.WorkflowType("conformance_backlog", Backlog)


@backlog.handle
def compute(step: keelson.Step[Backlog], duration_ms: int) -> None:
    step.get_item("count")
    end_time = time.thread_time() + duration_ms / 1000
    while time.thread_time() < end_time:
        sum(range(1000))
    step.increment_item("count", 1)


worker = keelson.Worker(
    ENDPOINTS,
    name=NAME,
    workflow_types=[conformance, resident_type, values, corpus, backlog],
    sinks={"conformance": record_delivery, "conformance_reply": answer_request},
    subscriptions={
        "conformance": keelson.Subscription(
            record_changes, lambda table, reason: record_event("gap", table, "", reason)
        )
    },
)
signal.signal(signal.SIGTERM, lambda *_: worker.stop())
worker.run()
