"""Runs a worker and calls it: python3 parcel.py [HTTP_ENDPOINT...]"""

import sys
import threading
from dataclasses import dataclass

import keelson


@dataclass
class Parcel:
    billed_cents: int = 0


@dataclass
class Amount:
    cents: int


parcel = keelson.WorkflowType("keelson.example.python-parcel", Parcel)


@parcel.handle
def charge(step: keelson.Step[Parcel], amount: Amount) -> Parcel:
    step.state.billed_cents += amount.cents
    step.emit("keelson.example.python-billing", amount)
    return step.state


def post_charge(effect: keelson.Effect[Amount]) -> None:
    print(f"billed {effect.payload.cents} cents with key {effect.idempotency_key}\n", end="")
    worker.stop()


endpoints = sys.argv[1:] or None
worker = keelson.Worker(endpoints, workflow_types=[parcel], sinks={"keelson.example.python-billing": post_charge})
threading.Thread(target=worker.run).start()
with keelson.Client(endpoints, timeout_seconds=60) as client:
    try:
        print(f"total {client.call(charge, 'parcel-1', Amount(500)).billed_cents} cents\n", end="")
    except BaseException:
        worker.stop()
        raise
