"""Defaults and __post_init__ in a state."""

import json
import uuid
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any

import pytest

from keelson._codec import StoredState, decode_value
from keelson._dataclasses import has_initializer

SHARED_FEES = ["base"]


@dataclass(frozen=True, slots=True)
class Terms:
    fees: list[str] = field(default_factory=lambda: SHARED_FEES)


@dataclass
class Contract:
    fees: list[str] = field(default_factory=lambda: SHARED_FEES)
    terms: Terms = Terms()


@dataclass
class Quote:
    fees: list[str] | None = None

    def __post_init__(self) -> None:
        self.fees = self.fees or SHARED_FEES


@dataclass
class Invoice:
    id: str | None = None
    currency: str = "USD"

    def __post_init__(self) -> None:
        self.id = self.id or uuid.uuid4().hex
        self.currency = self.currency.upper()


@dataclass
class Order:
    cents: int = 0
    invoices: list[Invoice] = field(default_factory=list)


@pytest.mark.parametrize("data", [b"", b"{}", b'{"terms":{}}'])
def test_step_gets_a_copy_of_each_default(data: bytes) -> None:
    state = StoredState(data, Contract).value
    state.fees.append("customs")
    state.terms.fees.append("fuel")
    decode_value("input", b"{}", Contract).fees.append("input")
    StoredState(data and b'{"fees":null}', Quote).value.fees.append("quote")  # type: ignore[union-attr]
    assert (SHARED_FEES, state.fees, state.terms.fees) == (["base"], ["base", "customs"], ["base", "fuel"])


@pytest.mark.parametrize("invoice", [{"id": None, "currency": "USD"}, {"id": "1", "currency": "usd"}])
def test_step_stores_what_an_initializer_has_changed(invoice: dict[str, Any]) -> None:
    stored = StoredState(json.dumps({"cents": 1, "invoices": [invoice]}).encode(), Order)
    assert stored.encode_change(stored.value, False) is None
    data = stored.encode_defaults(stored.value)
    assert stored.encode_change(stored.value, True) == data
    following = StoredState(data, Order)
    assert following.value == stored.value
    assert following.encode_change(following.value, True) is None


def test_step_fails_if_an_initializer_would_replace_its_value() -> None:
    stored = StoredState(b"", Order)
    stored.value.invoices.append(Invoice())
    stored.value.invoices[0].id = None
    assert stored.encode_change(stored.value, False)
    stored.value.invoices[0].currency = "eur"
    with pytest.raises(ValueError, match=r"__post_init__ would replace state.invoices\[0\].currency"):
        stored.encode_change(stored.value, False)


def test_generated_value_is_not_dropped_beside_an_unknown_field() -> None:
    stored = StoredState(b'{"cents":1,"invoices":[{"id":"1","fax":"2"}]}', Order)
    assert b'"fax"' in (stored.encode_change(stored.value, True) or b"")
    stored = StoredState(b'{"cents":1,"invoices":[{"id":null,"fax":"2"}]}', Order)
    with pytest.raises(ValueError, match="would lose the unknown field"):
        stored.encode_change(stored.value, True)


@dataclass
class Ledger:
    invoices: list[Invoice] = field(default_factory=lambda: [Invoice("1")])

    @cached_property
    def invoices_by_id(self) -> dict[str | None, Invoice]:
        return {invoice.id: invoice for invoice in self.invoices}

    @cached_property
    def sorted_invoices(self) -> tuple[Invoice, ...]:
        return tuple(self.invoices)

    @cached_property
    def invoice_view(self) -> Any:
        return self.invoices_by_id.values()

    @cached_property
    def find_invoice(self) -> Callable[[int], Invoice]:
        return lambda index: self.invoices[index]

    @cached_property
    def initial_count(self) -> int:
        return len(self.invoices)


@dataclass
class Account:
    ledger: Ledger = field(default_factory=Ledger)

    def __post_init__(self) -> None:
        for name in "sorted_invoices", "invoice_view", "find_invoice", "initial_count":
            getattr(self.ledger, name)


@pytest.mark.parametrize("data", [b"", b"{}", b'{"ledger":{"invoices":[{"id":"1","currency":"USD"}]}}'])
def test_cached_property_refers_to_the_state_that_is_stored(data: bytes) -> None:
    stored = StoredState(data, Account)
    ledger = stored.value.ledger
    ledger.invoices_by_id["1"].currency = "EUR"
    assert b"EUR" in (stored.encode_change(stored.value, False) or b"")
    for invoice in *ledger.sorted_invoices, *ledger.invoice_view, ledger.find_invoice(0):
        assert invoice is ledger.invoices[0]
    ledger.invoices.clear()
    assert ledger.initial_count == 1


CARRIERS = {"air": object()}


@dataclass
class Shipment:
    invoices: list[Invoice] = field(default_factory=list)

    def __post_init__(self) -> None:
        for name in "carrier", "getters", "initial_ids":
            getattr(self, name)

    @cached_property
    def carrier(self) -> object:
        return CARRIERS["air"]

    @cached_property
    def getters(self) -> list[Callable[[], Invoice]]:
        return [lambda: self.invoices[0]]

    @cached_property
    def initial_ids(self) -> set[str | None]:
        return {invoice.id for invoice in self.invoices}


def test_cached_property_keeps_shared_objects_and_snapshots() -> None:
    shipment = StoredState(b'{"invoices":[{"id":"1","currency":"USD"}]}', Shipment).value
    assert shipment.carrier is CARRIERS["air"]
    assert shipment.getters[0]() is shipment.invoices[0]
    shipment.invoices.clear()
    assert shipment.initial_ids == {"1"}


@dataclass
class Statement:
    lines: list[int] = field(default_factory=list)
    fees: list[str] | None = None

    def __post_init__(self) -> None:
        self.billed_lines.update(self.all_lines)
        self.fees = self.fees or SHARED_FEES

    @cached_property
    def billed_lines(self) -> set[int]:
        return set()

    @cached_property
    def all_lines(self) -> list[int]:
        self.lines.append(500)
        return self.lines


def test_cached_property_runs_once_and_keeps_its_changes() -> None:
    statement = StoredState(b"{}", Statement).value
    assert (statement.lines, statement.billed_lines) == ([500], {500})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a value with a filled cached_property is not copied")
def test_step_gets_a_copy_of_a_shared_object_beside_a_cached_value() -> None:
    assert StoredState(b"{}", Statement).value.fees is not SHARED_FEES


@dataclass
class Receipt:
    id: str | None

    def __init__(self, id: str | None = None) -> None:
        self.id = id or uuid.uuid4().hex


def test_step_stores_what_an_explicit_init_has_generated() -> None:
    stored = StoredState(b'{"id":null}', Receipt)
    assert json.loads(stored.encode_change(stored.value, True) or b"{}") == {"id": stored.value.id}
    assert not has_initializer(Order)
