"""The encoding of states, inputs and outputs."""

import abc
import collections
import copy
import enum
import functools
import itertools
import json
import random
import threading
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Any, ClassVar, Literal, NewType
from zoneinfo import ZoneInfo

import pytest

import keelson
from keelson._codec import StoredState, decode_value, encode_value
from keelson.v1.worker_pb2 import Task, TaskResult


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
        ("due", datetime(2031, 3, 4, tzinfo=ZoneInfo("America/New_York")), "state.due has the time zone America"),
        ("extra", collections.Counter(), "state.extra is of type Counter"),
        ("extra", {"a": collections.defaultdict(list)}, "state.extra.a is of type defaultdict"),
        ("stops", [Stop("a", {"city": "b"})], "has the field 'city' also in unknown"),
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
        ('{"extra": {"a": [0.12345678901234567890]}}', r"input.extra.a\[0\] is the number 0.12345678901234567890"),
        ('{"stops": [{"dock": 1e-400}]}', "dock is the number 1e-400"),
        ("[" * 100_000, "not valid JSON"),
    ],
    ids=range(8),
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
    assert (changed["new"], changed["leg"]) == (1, {"mode": "sea", "carrier": "x", "following": None})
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


def run_step(handler: Callable[..., Any], encoded_input: bytes, state: bytes = b"") -> TaskResult:
    workflow_type = keelson.WorkflowType("shipment", Shipment)
    task = Task(type="shipment", method=workflow_type.handle(handler).name, input=encoded_input, state=state)
    step = keelson.Step(task, Shipment, lambda _: pytest.fail("the handler has read an item"), threading.Event())
    return step._run_handler(workflow_type._find_handler(task))


def test_attribute_that_is_no_field_is_refused() -> None:
    @dataclass
    class WithoutAnnotation:
        cents = 0

    class WithoutDecorator(Stop):
        cents: int = 0

    class WithSlot(Stop):
        __slots__ = ("cents",)

    class Base:
        cents: int = 0

    @dataclass
    class WithBase(Base): ...

    for state_type in WithoutAnnotation, WithoutDecorator, WithSlot, WithBase:
        with pytest.raises(TypeError, match="cents is no field"):
            keelson.WorkflowType("order", state_type)

    @dataclass
    class Order(abc.ABC):  # noqa: B024
        limit: ClassVar[int] = 5
        cents: int = 0

        @functools.cached_property
        def dollars(self) -> float:
            return self.cents / 100

    stored = StoredState(b"", Order)
    assert stored.value.dollars == 0
    assert stored.encode_change(stored.value, True) == b'{"cents":0}'
    vars(stored.value)["limit"] = 6
    with pytest.raises(ValueError, match="has the attribute 'limit'"):
        stored.encode_change(stored.value, False)


Label = NewType("Label", bytes)


def test_bytes_pass_unchanged_or_are_refused() -> None:
    def echo_label(step: keelson.Step[Shipment], label: Label) -> Annotated[bytes, "label"]:
        return label

    def get_optional_label(step: keelson.Step[Shipment]) -> bytes | None: ...

    def print_label(effect: keelson.Effect[Label | None]) -> None: ...

    for data in b"", b"null", b'"SHIP"', b"\xff":
        assert run_step(echo_label, data).output == data
    with pytest.raises(TypeError, match="not supported outside a dataclass"):
        run_step(get_optional_label, b"")
    with pytest.raises(TypeError, match="not supported outside a dataclass"):
        keelson.Worker(sinks={"printer": print_label})
    with pytest.raises(ValueError, match="output is of type bytes"):
        run_step(lambda step: b"123", b"")


def test_handler_without_parameter_refuses_an_input() -> None:
    for data in b"", b"null", b" {} ":
        assert run_step(lambda step: 1, data).output == b"1"
    for data in b'{"only_cents": 500}', b"0", b"[]", b"\xff":
        with pytest.raises(ValueError, match="input "):
            run_step(lambda step: 1, data)


def test_none_differs_from_an_omitted_input() -> None:
    method = keelson.Method[int | None, str]("shipment", "format_limit")

    def format_limit(step: keelson.Step[Shipment], limit: int | None = 10) -> str:
        return repr(limit)

    def send_limits(step: keelson.Step[Shipment]) -> None:
        step.send(method, "other", None)
        step.send(method, "other")

    outputs = [run_step(format_limit, effect.payload).output for effect in run_step(send_limits, b"").effects]
    assert outputs == [b'"None"', b'"10"']


def test_generated_default_is_stored_beside_an_unknown_field() -> None:
    @dataclass
    class Payment:
        number: int = field(default_factory=itertools.count().__next__)

    @dataclass
    class Order:
        payments: list[Payment] = field(default_factory=list)

    stored = StoredState(b'{"payments":[{"fax":"1"},{}]}', Order)
    assert stored.encode_change(stored.value, True) == b'{"payments":[{"fax":"1","number":0},{"number":1}]}'


def test_unknown_number_keeps_its_digits() -> None:
    stored = StoredState(b'{"balances":[1234.567890123456789012],"leg":{"toll":1e-400}}', Shipment)
    changed = json.loads(stored.encode_change(stored.value, True) or b"", parse_float=str)
    assert (changed["balances"], changed["leg"]["toll"]) == (["1234.567890123456789012"], "1e-400")


def test_encodings_of_go_are_accepted() -> None:
    text = b'{"weight":12345678901234567000,"label":null,"extra":{"a":1.50}}'
    assert decode_value("input", text, Shipment) == Shipment(weight=1.2345678901234567e19, extra={"a": 1.5})
    assert repr(decode_value("input", b"0.10000000000000001", float)) == "0.1"


def test_time_keeps_its_nanoseconds() -> None:
    time = decode_value("input", b'"2031-03-04T05:06:07.000000089+01:00"', datetime)
    day = timedelta(days=1)
    for derived, expected in [
        (copy.deepcopy(time), "2031-03-04T05:06:07.000000089+01:00"),
        (day + time + day - day, "2031-03-05T05:06:07.000000089+01:00"),
        (time.astimezone(UTC).replace(year=2032), "2032-03-04T04:06:07.000000089+00:00"),
        (time.replace(microsecond=0), "2031-03-04T05:06:07+01:00"),
    ]:
        assert json.loads(encode_value("output", Shipment(due=derived)))["due"] == expected
    assert (time + day) - time == day


def test_random_state_is_restored_or_refused() -> None:
    generator = random.Random(1)
    zones = [None, UTC, timezone(timedelta(seconds=-3723)), ZoneInfo("Europe/Berlin")]
    leaves: list[object] = [None, True, 0, 2**70, 0.1, -0.0, 1e20, "", "é\0", "\udc00", b"", b"\xff", Decimal("1.10")]
    leaves += [Mode.SEA, "large", *(datetime(2031, 3, 4, 5, 6, 7, 8, zone) for zone in zones)]

    def generate_value(depth: int) -> Any:
        if depth == 0 or generator.random() < 0.5:
            return generator.choice(leaves)
        members = [generate_value(depth - 1) for _ in range(generator.randrange(3))]
        by_name = {f"key{index}": member for index, member in enumerate(members)}
        return generator.choice([members, tuple(members), by_name, collections.OrderedDict(by_name), Stop("", by_name)])

    restored_count = 0
    for _ in range(5000):
        stored = StoredState(b"", Shipment)
        name, value = generator.choice(list(vars(stored.value))), generate_value(3)
        setattr(stored.value, name, float(value) if name == "weight" and type(value) is int else value)
        try:
            data = stored.encode_change(stored.value, True)
        except ValueError:
            continue
        restored_count += 1
        # Unlike ==, repr shows the types and the time zones.
        assert repr(StoredState(data or b"", Shipment).value) == repr(stored.value)
    assert restored_count > 100


@pytest.mark.parametrize(
    "stored",
    [b'{"weight":1}', pytest.param(b"", marks=pytest.mark.xfail(strict=True, reason="a read must create no workflow"))],
)
def test_assigned_default_is_stored(stored: bytes) -> None:
    def waive_fee(step: keelson.Step[Shipment]) -> None:
        step.state.cents = 0

    result = run_step(waive_fee, b"", stored)
    assert b'"Cents":0' in result.state_with_defaults
    assert not result.HasField("state")
    assert not run_step(waive_fee, b"", result.state_with_defaults).state_with_defaults
