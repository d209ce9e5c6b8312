"""Numbers and times in JSON that have more digits than Python's types."""

import math
import re
from datetime import datetime
from decimal import Decimal
from typing import Any, Self

_EXTRA_DIGITS = re.compile(r"[.,]\d{6}(\d*[1-9])")


class RoundedFloat(float):
    """The nearest float to a JSON number whose value its shortest form lacks."""

    text: str


def is_shortest_form(number: float, text: str) -> bool:
    """Reports whether the encoding of number has the decimal value of text."""
    try:
        return repr(number) == text or Decimal(repr(number)) == Decimal(text)
    except ArithmeticError:
        return False


def parse_float(text: str) -> float:
    number = float(text)
    if not math.isfinite(number):
        raise ValueError(f"the number {text:.64} is out of range")
    if is_shortest_form(number, text):
        return number
    rounded = RoundedFloat(number)
    rounded.text = text
    return rounded


class PreciseDatetime(datetime):
    """A time that carries its digits below a microsecond, as Go writes them, to its copies and to its encoding."""

    extra_digits = ""

    def _copy_digits(self, result: Any) -> Any:
        return _attach_digits(result, self.extra_digits) if isinstance(result, datetime) else result

    def __add__(self, other: Any) -> Any:
        return self._copy_digits(super().__add__(other))

    __radd__ = __add__

    def __sub__(self, other: Any) -> Any:
        return self._copy_digits(super().__sub__(other))

    def astimezone(self, tz: Any = None) -> Any:
        return self._copy_digits(super().astimezone(tz))

    def replace(self, *arguments: Any, **fields: Any) -> Self:
        result = super().replace(*arguments, **fields)
        if "microsecond" not in fields and len(arguments) < 7:
            result.extra_digits = self.extra_digits
        return result

    def __reduce_ex__(self, protocol: Any) -> Any:
        return _attach_digits, (datetime.combine(self.date(), self.timetz()), self.extra_digits)


def _attach_digits(time: datetime, extra_digits: str) -> PreciseDatetime:
    precise = PreciseDatetime.combine(time.date(), time.timetz())
    precise.extra_digits = extra_digits
    return precise


def parse_time(text: str) -> datetime:
    time, match = datetime.fromisoformat(text), _EXTRA_DIGITS.search(text)
    return _attach_digits(time, match[1]) if match else time


def format_time(time: datetime) -> str:
    if not (isinstance(time, PreciseDatetime) and time.extra_digits):
        return time.isoformat()
    text, offset_index = time.isoformat(timespec="microseconds"), len("2031-03-04T05:06:07.123456")
    return text[:offset_index] + time.extra_digits + text[offset_index:]
