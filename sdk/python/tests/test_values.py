"""The encoding of states, inputs and outputs."""

import enum
import itertools
import json
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any, Literal

import pytest

import keelson
from keelson._codec import StoredState, decode_value, encode_value


class Mode(enum.Enum):
    ROAD = "road"
    SEA = "sea"


@dataclass
class Leg:
    mode: Mode = Mode.ROAD
    following: "Leg | None" = None


@dataclass(slots=True)
class Stop:
    city: str = ""
    unknown: keelson.UnknownFields = field(default_factory=dict)


@dataclass
class Shipment:
    cents: int = field(default=0, metadata={"json": "Cents"})
    weight: float = 0.0
    price: Decimal = Decimal(0)
    label: bytes = b""
    due: datetime | None = None
    size: Literal["small", "large"] = "small"
    leg: Leg = field(default_factory=Leg)
    stops: list[Stop] = field(default_factory=list)
    extra: dict[str, Any] = field(default_factory=dict)


def test_every_supported_type_survives() -> None:
    due, leg = datetime(2031, 3, 4, tzinfo=UTC), Leg(Mode.SEA, Leg())
    shipment = Shipment(2**70, 0.1, Decimal("1.10"), b"\xff", due, "large", leg, [Stop("é😀")], {"a": [None, True]})
    encoded = encode_value("input", shipment)
    assert decode_value("input", encoded, Shipment) == shipment
    assert json.loads(encoded)["Cents"] == 2**70


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("cents", True, "state.Cents is of type bool, expected int"),
        ("cents", 1.5, "state.Cents is of type float"),
        ("weight", float("nan"), "state.weight is nan"),
        ("due", datetime(2031, 3, 4), "state.due is a datetime without a time zone"),
        ("size", "huge", "state.size is 'huge'"),
        ("leg", {"mode": "sea"}, "state.leg is of type dict, expected Leg"),
        ("stops", [Stop("\ud800")], r"state.stops\[0\].city has an unpaired surrogate"),
        ("extra", {"a": (1, 2)}, "state.extra.a is of type tuple"),
        ("extra", {"a": {1: 2}}, "state.extra.a has the key 1"),
        ("cets", 1, "state has the attribute 'cets'"),
    ],
)
def test_lossy_state_fails_the_step(name: str, value: object, expected: str) -> None:
    stored = StoredState(b"", Shipment)
    setattr(stored.value, name, value)
    with pytest.raises(ValueError, match=expected):
        stored.encode_change(stored.value, False)


def test_circular_value_is_refused() -> None:
    leg = Leg()
    leg.following = leg
    with pytest.raises(ValueError, match="circular"):
        encode_value("payload", leg)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('{"leg": {"mood": "sea"}}', "input.leg.mood is an unknown field"),
        ('{"weight": NaN}', "NaN"),
        ('{"weight": 9007199254740993}', "input.weight"),
        ('{"due": "2031-03-04"}', "without a time zone"),
        ('{"price": "1,5"}', "no valid Decimal"),
        ("[" * 100_000, "not valid JSON"),
    ],
    ids=range(6),
)
def test_invalid_input_is_named(text: str, expected: str) -> None:
    with pytest.raises(ValueError, match=expected):
        decode_value("input", text.encode(), Shipment)


def test_unknown_fields_are_kept_or_fail_the_step() -> None:
    data = b'{"new": 1, "leg": {"mode": "sea", "carrier": "x"}, "stops": [{"city": "a", "dock": 4}]}'
    stored = StoredState(data, Shipment)
    assert stored.encode_change(stored.value, False) is None

    stored.value.stops.insert(0, replace(stored.value.stops[0], city="b"))
    changed = json.loads(stored.encode_change(stored.value, False) or b"")
    assert (changed["new"], changed["leg"]) == (1, {"mode": "sea", "carrier": "x"})
    assert changed["stops"] == [{"city": "b", "dock": 4}, {"city": "a", "dock": 4}]

    stored.value.leg.mode = Mode.ROAD
    with pytest.raises(ValueError, match=r"would lose the unknown field state\.leg\.carrier"):
        stored.encode_change(stored.value, False)


def test_generated_default_is_stored_with_the_first_change() -> None:
    @dataclass
    class Order:
        number: int = field(default_factory=itertools.count().__next__)

    for data in b"", b"{}":
        stored = StoredState(data, Order)
        assert stored.encode_change(stored.value, False) is None
        assert stored.encode_change(stored.value, True) == b'{"number":%d}' % stored.value.number


def test_change_between_equal_python_values_is_stored() -> None:
    stored = StoredState(b'{"a": 1}', dict)
    stored.value["a"] = True
    assert stored.encode_change(stored.value, False) == b'{"a":true}'


def test_unsupported_definitions_are_refused_at_registration() -> None:
    @dataclass
    class Tagged:
        tags: set[str] = field(default_factory=set)

    async def post_charge(effect: keelson.Effect[int]) -> None: ...

    with pytest.raises(TypeError, match=r"set\[str\] is not supported"):
        keelson.WorkflowType("tagged", Tagged)
    with pytest.raises(TypeError, match="asynchronous"):
        keelson.Worker(sinks={"billing": post_charge})
