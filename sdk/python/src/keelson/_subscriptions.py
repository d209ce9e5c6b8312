"""Tells a subscription from a later one with the same name."""

import threading

from keelson.v1.worker_pb2 import Delivery

REPLACEMENT_GAP = (
    "the subscription or its table was deleted and created again; build the copy again, and restart the worker"
)


class ServedSubscriptions:
    """Implements the rule of Delivery.subscription_id."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        # By table and name: the ID whose changes the worker accepts, and the highest one with a reported gap, or 0.
        self._ids: dict[tuple[str, str], tuple[int, int]] = {}

    def accept_delivery(self, delivery: Delivery) -> bool:
        """Returns False if the worker must report a gap, and refuse delivery."""
        key, subscription_id = (delivery.table, delivery.subscription), delivery.subscription_id
        if not subscription_id:
            return True
        with self._lock:
            served_id, gap_id = self._ids.get(key, (0, 0))
            if served_id <= gap_id < subscription_id:
                served_id, gap_id = subscription_id, 0
            if delivery.gap or subscription_id != served_id:
                gap_id = max(gap_id, subscription_id)
            self._ids[key] = served_id, gap_id
        return subscription_id == served_id
