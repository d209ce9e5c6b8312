"""The encoding of inputs, outputs, payloads and states."""

import json
import math
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from keelson._converters import DecodeReport, MismatchError, encode_by_value, format_path, get_converter

State = TypeVar("State")


def _parse_float(text: str) -> float:
    number = float(text)
    if not math.isfinite(number):
        raise ValueError(f"the number {text:.64} is out of range")
    return number


def _make_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    members: dict[str, Any] = {}
    for name, value in pairs:
        if name in members:
            raise ValueError(f"duplicate field {name!r:.64}")
        members[name] = value
    return members


_DECODER = json.JSONDecoder(parse_float=_parse_float, parse_constant=_parse_float, object_pairs_hook=_make_object)
_ENCODER = json.JSONEncoder(ensure_ascii=False, check_circular=False, separators=(",", ":"))


def _parse_json(role: str, data: bytes) -> Any:
    try:
        return _DECODER.decode(data.decode("utf-8-sig"))
    except UnicodeDecodeError:
        raise ValueError(f"{role} has invalid UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise ValueError(f"{role} is not valid JSON: {error}") from None


def _convert(role: str, convert: Callable[..., Any], *arguments: Any) -> Any:
    try:
        return convert(*arguments)
    except MismatchError as error:
        raise ValueError(f"{role}{format_path(error.path)} {error.description}") from None
    except RecursionError:
        raise ValueError(f"{role} is circular or too deeply nested") from None


def encode_value(role: str, value: object) -> bytes:
    """Encodes None as no bytes, and passes bytes unchanged. role names the value in an error."""
    if value is None or isinstance(value, bytes):
        return value or b""
    return _ENCODER.encode(_convert(role, encode_by_value, value)).encode()


def decode_value(role: str, data: bytes, annotation: Any, *, ignores_unknown_fields: bool = False) -> Any:
    """Is the inverse of encode_value."""
    if annotation is bytes:
        return data
    converter, report = get_converter(annotation), DecodeReport()
    if not data:
        try:
            return converter.decode(None, report)
        except MismatchError:
            raise ValueError(f"{role} is empty, expected a JSON value") from None
    value = _convert(role, converter.decode, _parse_json(role, data), report)
    if report.dropped_paths and not ignores_unknown_fields:
        raise ValueError(f"{role}{format_path(report.dropped_paths[0])} is an unknown field")
    return value


class StoredState(Generic[State]):
    """The state that a step begins with."""

    def __init__(self, data: bytes, state_type: type[State]) -> None:
        self._converter = get_converter(state_type)
        self._report = DecodeReport(has_defaults=not data)
        self._stored = _parse_json("state", data) if data else None
        self.value: State = (
            _convert("state", self._converter.decode, self._stored, self._report) if data else state_type()
        )
        self._initial = _convert("state", self._converter.encode, self.value)

    def encode_change(self, state: State, has_other_changes: bool) -> bytes | None:
        """Returns None if the stored state stays.

        A step with other changes also stores the defaults that it saw, because a factory may return others next time.
        """
        final = _convert("state", self._converter.encode, state)
        text = _ENCODER.encode(final)
        if text == _ENCODER.encode(self._initial) and not (has_other_changes and self._report.has_defaults):
            return None
        if self._report.dropped_paths:
            text = _ENCODER.encode(self._restore_unknown_fields(final))
        return text.encode()

    def _restore_unknown_fields(self, final: Any) -> Any:
        """Keeps the stored form of each top-level field that is unknown, or has unknown fields and is unchanged."""
        for path in self._report.dropped_paths:
            name = path[0]
            if isinstance(name, int) or (len(path) > 1 and not self._is_unchanged(final, name)):
                raise ValueError(
                    f"the step would lose the unknown field state{format_path(path)}; "
                    "give its dataclass a field of the type keelson.UnknownFields"
                )
        return final | {path[0]: self._stored[path[0]] for path in self._report.dropped_paths}  # type: ignore[index]

    def _is_unchanged(self, final: Any, name: str) -> bool:
        return name in final and _ENCODER.encode(final[name]) == _ENCODER.encode(self._initial[name])
