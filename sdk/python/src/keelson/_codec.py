"""The encoding of inputs, outputs, payloads and states."""

import contextlib
import json
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

from keelson._converters import DecodeReport, MismatchError, encode_by_value, format_path, get_converter, is_raw
from keelson._dataclasses import contains_initializer, copy_value
from keelson._precision import RoundedFloat, parse_float

State = TypeVar("State")

_MAX_STATE_BYTES = 1 << 20

NO_INPUT: Any = b""
"""The default of an input. Unlike None, it lets the handler's parameter take its own default."""


def _make_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    members: dict[str, Any] = {}
    for name, value in pairs:
        if name in members:
            raise ValueError(f"duplicate field {name!r:.64}")
        members[name] = value
    return members


_DECODER = json.JSONDecoder(parse_float=parse_float, parse_constant=parse_float, object_pairs_hook=_make_object)
_ENCODER = json.JSONEncoder(ensure_ascii=False, check_circular=False, separators=(",", ":"))


def _parse_json(role: str, data: bytes) -> Any:
    try:
        return _DECODER.decode(data.decode("utf-8-sig"))
    except UnicodeDecodeError:
        raise ValueError(f"{role} has invalid UTF-8") from None
    except (ValueError, RecursionError) as error:
        raise ValueError(f"{role} is not valid JSON: {error}") from None


def _format_stored(value: Any) -> str:
    """Is the inverse of _parse_json, also for the numbers that a float rounds."""
    if isinstance(value, dict):
        return "{" + ",".join(f"{_ENCODER.encode(name)}:{_format_stored(value[name])}" for name in value) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(_format_stored, value)) + "]"
    return value.text if isinstance(value, RoundedFloat) else _ENCODER.encode(value)


def _convert(role: str, convert: Callable[..., Any], *arguments: Any) -> Any:
    try:
        return convert(*arguments)
    except MismatchError as error:
        raise ValueError(f"{role}{format_path(error.path)} {error.description}") from None
    except RecursionError:
        raise ValueError(f"{role} is circular or too deeply nested") from None


def encode_value(role: str, value: object) -> bytes:
    """Passes bytes unchanged. role names the value in an error."""
    if isinstance(value, bytes):
        return value
    return _ENCODER.encode(_convert(role, encode_by_value, value)).encode()


def encode_output(value: object) -> bytes:
    """Encodes None, the result of a function without one, as no bytes."""
    return b"" if value is None else encode_value("output", value)


def check_output(value: object, annotation: Any) -> object:
    """Returns value, unless a caller that decodes it by annotation would take raw bytes for JSON, or the reverse."""
    if isinstance(value, bytes) != is_raw(annotation):
        raise ValueError(
            f"output is of type {type(value).__name__}, but the return annotation is {annotation!r}; "
            "bytes pass unchanged, so a handler returns them if and only if that annotation is bytes"
        )
    return value


def check_empty_input(data: bytes) -> None:
    """Accepts what callers send for no input. Go sends {} for a struct{}."""
    if data and _parse_json("input", data) not in (None, {}):
        raise ValueError("input is not empty, but the handler has no parameter for it")


def decode_value(role: str, data: bytes, annotation: Any, *, ignores_unknown_fields: bool = False) -> Any:
    """Is the inverse of encode_value."""
    if is_raw(annotation):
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


def _find_replaced_path(stored: Any, decoded: Any) -> list[str | int] | None:
    """Returns the path of a part of the JSON value stored that differs in decoded. A null may be replaced."""
    keys: Iterable[str | int]
    if isinstance(stored, dict) and isinstance(decoded, dict) and stored.keys() == decoded.keys():
        keys = stored
    elif isinstance(stored, list) and isinstance(decoded, list) and len(stored) == len(decoded):
        keys = range(len(stored))
    else:
        return None if stored is None or stored == decoded else []
    for key in keys:
        if (path := _find_replaced_path(stored[key], decoded[key])) is not None:
            return [key, *path]
    return None


class StoredState(Generic[State]):
    """The state that a step begins with."""

    def __init__(self, data: bytes, state_type: type[State]) -> None:
        self._converter = get_converter(state_type)
        self._report = DecodeReport()
        self._stored = _parse_json("state", data) if data else None
        self.value: State = (
            _convert("state", self._converter.decode, self._stored, self._report)
            if data
            else _convert("state", copy_value, state_type())
        )
        self._initial = _convert("state", self._converter.encode, self.value)
        self._has_initializer = contains_initializer(state_type)  # type: ignore[arg-type]
        # A field that keeps its stored form must keep the defaults inside it too.
        for stored_object, name, converter, default in self._report.defaults if self._report.dropped_paths else ():
            stored_object[name] = _convert("state", converter.encode, default)
        # It differs from _initial in what an initializer has changed.
        self._normalized = self._initial
        if data and self._has_initializer and (self._report.dropped_paths or not self._report.defaults):
            self._normalized = self._convert_again(self._stored, DecodeReport(skips_initializers=True))
        self._has_defaults = bool(self._report.defaults) or (
            self._normalized is not self._initial and self._normalized != self._initial
        )

    def _convert_again(self, encoded: Any, report: DecodeReport) -> Any:
        return _convert("state", self._converter.encode, _convert("state", self._converter.decode, encoded, report))

    def encode_change(self, state: State, has_other_changes: bool) -> bytes | None:
        """Returns None if the stored state stays.

        A step with other changes also stores the defaults that it saw, because a factory may return others next time.
        """
        final = _convert("state", self._converter.encode, state)
        text = _ENCODER.encode(final)
        stores_defaults = has_other_changes and (self._has_defaults or self._stored is None)
        if text == _ENCODER.encode(self._initial) and not stores_defaults:
            return None
        if self._has_initializer:
            self._check_initializers(final)
        if self._report.dropped_paths:
            text = _convert("state", self._restore_unknown_fields, final)
        return text.encode()

    def encode_defaults(self, state: State) -> bytes:
        """Follows a step without any change. Returns the stored state with the fields that it lacks, or no bytes.

        The handler may have assigned one of them its default, which leaves the same objects as a read.
        """
        encoded = b""
        # A step that is perhaps a read must not fail.
        with contextlib.suppress(ValueError):
            encoded = (self._has_defaults and self.encode_change(state, True)) or b""
        return encoded if len(encoded) <= _MAX_STATE_BYTES else b""

    def _check_initializers(self, final: Any) -> None:
        """Refuses a state that the next step would not get."""
        if (path := _find_replaced_path(final, self._convert_again(final, DecodeReport()))) is not None:
            raise ValueError(
                f"__post_init__ would replace state{format_path(path)} before the next step; "
                "it must keep the values that a step stores, so compute a derived value in a property"
            )

    def _restore_unknown_fields(self, final: Any) -> str:
        """Keeps the stored form of each top-level field that is unknown, or has unknown fields and is unchanged."""
        for path in self._report.dropped_paths:
            name = path[0]
            if isinstance(name, int) or (len(path) > 1 and not self._is_unchanged(final, name)):
                raise ValueError(
                    f"the step would lose the unknown field state{format_path(path)}; "
                    "give its dataclass a field of the type keelson.UnknownFields"
                )
        kept_names = {path[0]: None for path in self._report.dropped_paths}
        texts = {name: _ENCODER.encode(value) for name, value in final.items()}
        texts |= {name: _format_stored(self._stored[name]) for name in kept_names}  # type: ignore[index]
        return "{" + ",".join(f"{_ENCODER.encode(name)}:{text}" for name, text in texts.items()) + "}"

    def _is_unchanged(self, final: Any, name: str) -> bool:
        return name in final and _ENCODER.encode(final[name]) == _ENCODER.encode(self._normalized[name])
