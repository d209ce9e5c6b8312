"""The client and the worker of test/promises. Its Go files define the JSON formats, and the behavior of the handlers.

promise_check.py client ENDPOINTS
promise_check.py worker ENDPOINTS NAME EVENT_PATH
"""

import base64
import dataclasses
import json
import os
import random
import secrets
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from typing import Any

import keelson

JsonObject = dict[str, Any]

START_TIME = time.monotonic_ns()
MAX_TIME = 2**63 - 1
# A higher activation number belongs to a restored table.
MAX_ORIGINAL_NUMBER = 2**53


def encode_base64(value: bytes) -> str:
    return base64.b64encode(value).decode()


def convert_item(item: keelson.Item) -> JsonObject:
    return {"sortKey": item.sort_key, "value": encode_base64(item.value), "version": str(item.version)}


def convert_mutation(mutation: JsonObject) -> keelson.Put | keelson.Delete | keelson.Increment:
    if put := mutation.get("put"):
        return keelson.Put(put["sortKey"], base64.b64decode(put.get("value", "")))
    if delete := mutation.get("delete"):
        return keelson.Delete(delete["sortKey"])
    return keelson.Increment(mutation["increment"]["sortKey"], int(mutation["increment"]["delta"]))


def execute_request(client: keelson.Client, method: str, body: JsonObject) -> JsonObject:
    key, request_id = body.get("partitionKey", ""), body.get("requestId")
    if method == "StoreService/Get":
        item = client.get(key, body.get("sortKey", ""))
        return {"item": convert_item(item)} if item else {}
    if method == "StoreService/Scan":
        bounds = {"start_key": body.get("startKey", ""), "end_key": body.get("endKey", "")}
        items = client.scan(key, **bounds, reverse=body.get("reverse", False), limit=body.get("limit"))
        return {"items": [convert_item(item) for item in items]}
    if method == "StoreService/Write":
        conditions = [keelson.Condition(c["sortKey"], int(c["version"])) for c in body.get("conditions", [])]
        mutations = map(convert_mutation, body["mutations"])
        written = client.write(key, mutations, conditions=conditions, request_id=request_id)
        return {"version": str(written.version), "counters": [str(counter) for counter in written.counters]}
    target = keelson.Method[bytes, bytes](body["type"], body["method"], bytes)
    payload = base64.b64decode(body["input"])
    options: JsonObject = {"request_id": request_id, "metadata": body.get("metadata")}
    if method == "WorkflowService/Call":
        options |= {"read_only": body.get("readOnly", False), "require_existing": body.get("requireExisting", False)}
        return {"output": encode_base64(client.call(target, body["id"], payload, **options))}
    delay = timedelta(seconds=float(body.get("delay", "0s").removesuffix("s")))
    client.send(target, body["id"], payload, delay=delay, **options)
    return {}


def describe_error(error: Exception) -> JsonObject:
    code = error.code.name.lower() if isinstance(error, keelson.KeelsonError) else "unclassified"
    is_unknown = isinstance(error, keelson.OutcomeUnknownError)
    return {"code": code.replace("cancelled", "canceled"), "message": str(error), "isUnknown": is_unknown}


def serve_requests(endpoints: list[str]) -> None:
    output_lock = threading.Lock()

    def answer_line(client: keelson.Client, line: JsonObject) -> None:
        client = client.with_options(table=line["Body"].get("table"), timeout_seconds=line["TimeoutMs"] / 1000)
        try:
            result = execute_request(client, line["Method"], line["Body"])
        except Exception as error:
            result = describe_error(error)
        with output_lock:
            print(json.dumps({"ID": line["ID"], "Result": result}), flush=True)

    with keelson.Client(endpoints) as shared_client, ThreadPoolExecutor(max_workers=200) as pool:
        for text in sys.stdin:
            pool.submit(answer_line, shared_client, json.loads(text))


@dataclasses.dataclass
class State:
    step_count: int = dataclasses.field(default=0, metadata={"json": "StepCount"})
    nonce: str = dataclasses.field(default="", metadata={"json": "Nonce"})
    is_stopped: bool = dataclasses.field(default=False, metadata={"json": "IsStopped"})


APPLY = keelson.Method[JsonObject, State]("account", "apply", State)


def convert_nanoseconds(duration: int) -> timedelta:
    return timedelta(microseconds=duration // 1000)


def send_request(step: keelson.Step[State], plan: JsonObject, nonce: str) -> None:
    on_reply = keelson.ReplyMethod[State]("account", plan["ReplyMethod"])
    timeout = convert_nanoseconds(plan["Timeout"])
    if "Receiver" in plan:
        command = {"RequestNonce": nonce, "Sleep": plan.get("Sleep", 0), "Fails": plan.get("Fails", False)}
        step.request_workflow(APPLY, plan["Receiver"], command, on_reply=on_reply, timeout=timeout, name=nonce)
    else:
        step.request_sink("authorizations", plan | {"Nonce": nonce}, on_reply=on_reply, timeout=timeout, name=nonce)


def apply_command(step: keelson.Step[State], command: JsonObject) -> State:
    nonce, command_id = secrets.token_hex(16), command.get("ID")
    entry = {
        "Command": command,
        "Number": step.state.step_count + 1,
        "Nonce": nonce,
        "PreviousNonce": step.state.nonce,
        "ActivationNumber": step.activation_number,
        "PartitionTime": (step.time - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1),
        "Time": time.monotonic_ns(),
        "Metadata": step.metadata,
    }
    if command.get("ReadsCounter") and (counter := step.get_item("count")):
        entry["CounterVersion"] = counter.version
    if "NextMetadata" in command:
        step.set_metadata(command["NextMetadata"])
    time.sleep(command.get("Sleep", 0) / 1e9)
    step.state = State(step.state.step_count + 1, nonce, step.state.is_stopped or command.get("Stops", False))
    step.put_item(f"step/{nonce}", json.dumps(entry))
    step.emit("ledger", nonce)
    if command.get("HasBusinessKey"):
        step.emit("charges", f"operation {command_id}", business_key=command_id)
    if "FiredTimer" in command:
        step.emit("charges", f"timer of {command_id}")
    if "Sender" in command:
        step.emit("charges", f"message of {command_id}")
    if "Receiver" in command:
        step.send(APPLY, command["Receiver"], {"ID": nonce, "Sender": step.workflow_id})
    if "Request" in command:
        send_request(step, command["Request"], nonce)
    if "TimerDelay" in command:
        delay = convert_nanoseconds(command["TimerDelay"])
        step.set_timer(command["Timer"], delay, APPLY, {"ID": nonce, "FiredTimer": command["Timer"]})
    elif "Timer" in command:
        step.cancel_timer(command["Timer"])
    if command.get("Fails"):
        raise ValueError(f"requested failure of execution {nonce}")
    return step.state


def apply_reply(step: keelson.Step[State], reply: keelson.Reply[Any]) -> None:
    fields = {name.replace("_", ""): value for name, value in dataclasses.asdict(reply).items()}
    apply_command(step, {"Reply": fields | {"status": reply.status.value}})


def count_reply(step: keelson.Step[State], _: keelson.Reply[Any]) -> None:
    step.state.step_count += 1


def query_state(step: keelson.Step[State], _: JsonObject) -> State:
    return step.state


def define_account(name: str) -> keelson.WorkflowType[State]:
    definition = keelson.WorkflowType(name, State, max_attempts=1000)
    definition.handle(apply_command, name="apply")
    definition.handle(query_state, name="query")
    definition.handle_reply(apply_reply, name="reply")
    definition.handle_reply(count_reply)
    return definition


def append_events(descriptor: int, *events: JsonObject) -> None:
    """Uses one write. Its leading newline ends a line that SIGKILL has truncated."""
    lines = [json.dumps(event | {"Time": time.monotonic_ns()}) for event in events]
    os.write(descriptor, "\n".join(["", *lines, ""]).encode())


def describe_effect(effect: keelson.Effect[Any]) -> JsonObject:
    return {
        "Table": effect.table,
        "WorkflowID": effect.workflow_id,
        "IdempotencyKey": effect.idempotency_key,
        "Metadata": dict(effect.metadata),
    }


def describe_changed_item(item: keelson.ChangedItem) -> JsonObject:
    if item.value is None:
        return {"SortKey": item.sort_key, "Deleted": True}
    expire_time = item.expire_time and item.expire_time.isoformat()
    return {"SortKey": item.sort_key, "Value": encode_base64(item.value), "ExpireTime": expire_time}


def describe_change(change: keelson.Change) -> JsonObject:
    return {
        "ConsumerStart": START_TIME,
        "Table": change.table,
        "Key": change.partition_key,
        "ConfigurationNumber": change.configuration_number,
        "Version": change.version,
        "Purged": change.is_purge,
        "Mutations": [describe_changed_item(item) for item in change.mutations],
    }


def serve_tasks(endpoints: list[str], name: str, event_path: str) -> None:
    flags = os.O_WRONLY | os.O_APPEND | os.O_CREAT
    event_file, feed_file = os.open(event_path, flags, 0o600), os.open(event_path + ".feed", flags, 0o600)

    def run_resident(resident: keelson.Resident[State]) -> None:
        while True:
            state = resident.commit_step(lambda step: step.state if step.state.is_stopped else apply_command(step, {}))
            if state.is_stopped:
                return
            if resident.activation_number <= MAX_ORIGINAL_NUMBER:
                append_events(
                    event_file, {"Table": "default", "WorkflowID": resident.workflow_id, "Nonce": state.nonce}
                )
            time.sleep(0.03)

    def record_nonce(effect: keelson.Effect[str]) -> None:
        append_events(event_file, describe_effect(effect) | {"Nonce": effect.payload})

    def record_charge(effect: keelson.Effect[str]) -> None:
        append_events(event_file, describe_effect(effect) | {"Charge": effect.payload})

    def answer_request(effect: keelson.Effect[JsonObject]) -> State:
        plan, attempt_nonce = effect.payload, secrets.token_hex(16)
        is_transient = effect.failure_count < plan.get("TransientFailureCount", 0)
        status = keelson.ReplyStatus.FAILED if plan.get("Fails") else keelson.ReplyStatus.OK
        attempt = {
            "Nonce": plan["Nonce"],
            "AttemptNonce": attempt_nonce,
            "Status": 0 if is_transient else status.value,
            "MinStartTime": START_TIME,
            "Deadline": MAX_TIME if effect.deadline is None else int(effect.deadline * 1e9),
        }
        append_events(event_file, describe_effect(effect) | attempt)
        time.sleep(plan.get("Sleep", 0) / 1e9)
        if is_transient:
            raise ValueError(attempt_nonce)
        if plan.get("Fails"):
            raise keelson.PermanentError(attempt_nonce)
        return State(nonce=attempt_nonce)

    def record_changes(changes: list[keelson.Change]) -> None:
        fails = random.randrange(50) == 0
        append_events(feed_file, *map(describe_change, changes[: random.randint(0, len(changes)) if fails else None]))
        if fails:
            raise ValueError("requested failure of the consumer")

    def record_gap(table: str, reason: str) -> None:
        append_events(feed_file, {"Table": table, "Gap": reason})

    residents = define_account("resident")
    residents.set_run(run_resident)
    worker = keelson.Worker(
        endpoints,
        name=name,
        workflow_types=[define_account("account"), residents],
        sinks={"ledger": record_nonce, "charges": record_charge, "authorizations": answer_request},
        subscriptions={"live": keelson.Subscription(record_changes, record_gap)},
    )
    signal.signal(signal.SIGTERM, lambda *_: worker.stop())
    worker.run()


if __name__ == "__main__":
    if sys.argv[1] == "client":
        serve_requests(sys.argv[2].split(","))
    else:
        serve_tasks(sys.argv[2].split(","), sys.argv[3], sys.argv[4])
