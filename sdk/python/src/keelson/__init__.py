"""The client and the worker SDK of Keelson. docs/guide/python.md is the guide."""

from keelson._converters import UnknownFields
from keelson.client import Client, WriteResult
from keelson.connection import Credentials
from keelson.errors import (
    ConditionFailedError,
    FencedError,
    HandlerFailedError,
    KeelsonError,
    NotFoundError,
    OutcomeUnknownError,
    PermanentError,
    RegistrationError,
    StepRefusedError,
)
from keelson.items import ChangedItem, Condition, Delete, Increment, Item, Mutation, Put
from keelson.method import Method, ReplyMethod
from keelson.sink import Change, Effect, Sink, Subscription
from keelson.step import Step
from keelson.worker import Worker
from keelson.workflow import Reply, ReplyStatus, Resident, WorkflowType

__all__ = [
    "Change",
    "ChangedItem",
    "Client",
    "Condition",
    "ConditionFailedError",
    "Credentials",
    "Delete",
    "Effect",
    "FencedError",
    "HandlerFailedError",
    "Increment",
    "Item",
    "KeelsonError",
    "Method",
    "Mutation",
    "NotFoundError",
    "OutcomeUnknownError",
    "PermanentError",
    "Put",
    "RegistrationError",
    "Reply",
    "ReplyMethod",
    "ReplyStatus",
    "Resident",
    "Sink",
    "Step",
    "StepRefusedError",
    "Subscription",
    "UnknownFields",
    "Worker",
    "WorkflowType",
    "WriteResult",
]
