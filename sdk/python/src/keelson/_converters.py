"""Conversions between annotated Python values and JSON values, which fail wherever they would drop or alter a part."""

import base64
import dataclasses
import enum
import functools
import math
import types
import typing
from collections.abc import Callable
from datetime import datetime
from decimal import Decimal
from typing import Annotated, Any, ClassVar, Literal

from keelson._dataclasses import copy_value, has_initializer, make_default
from keelson._precision import PreciseDatetime, RoundedFloat, format_time, is_shortest_form, parse_time

_UNKNOWN_FIELDS_MARKER = "keelson.UnknownFields"

UnknownFields = Annotated[dict[str, Any], _UNKNOWN_FIELDS_MARKER]
"""The type of a dataclass field that carries the JSON fields which the dataclass lacks."""


class MismatchError(Exception):
    """A part of a value does not fit its type. Each enclosing converter prepends its key to path."""

    def __init__(self, description: str) -> None:
        super().__init__(description)
        self.description = description
        self.path: list[str | int] = []


def format_path(path: list[str | int]) -> str:
    return "".join(f"[{key}]" if isinstance(key, int) else f".{key}" for key in path)


@dataclasses.dataclass(slots=True)
class DecodeReport:
    """What the decoded value does not show."""

    dropped_paths: list[list[str | int]] = dataclasses.field(default_factory=list)
    # For each missing field: its JSON object, its name, its converter and the default that it got.
    defaults: list[tuple[dict[str, Any], str, "Converter", object]] = dataclasses.field(default_factory=list)
    # Decodes the values as they are stored, without a call of __init__ or __post_init__.
    skips_initializers: bool = False


@dataclasses.dataclass(frozen=True, slots=True)
class Converter:
    encode: Callable[[Any], Any]
    decode: Callable[[Any, DecodeReport], Any]


def _get_type(value: object) -> type:
    return datetime if type(value) is PreciseDatetime else type(value)


def _make_mismatch(value: object, expected: str) -> MismatchError:
    name = "float" if type(value) is RoundedFloat else _get_type(value).__name__
    return MismatchError(f"is {'null' if value is None else f'of type {name}'}, expected {expected}")


def _encode_element(converter: Converter, key: str | int, value: object) -> Any:
    try:
        return converter.encode(value)
    except MismatchError as error:
        error.path.insert(0, key)
        raise


def _decode_element(converter: Converter, key: str | int, value: object, report: DecodeReport) -> Any:
    dropped_count = len(report.dropped_paths)
    try:
        decoded = converter.decode(value, report)
    except MismatchError as error:
        error.path.insert(0, key)
        raise
    for path in report.dropped_paths[dropped_count:]:
        path.insert(0, key)
    return decoded


def _make_symmetric(check: Callable[[Any], Any]) -> Converter:
    return Converter(check, lambda value, _: check(value))


def _make_exact(expected_type: type) -> Converter:
    def check_type(value: object) -> object:
        if type(value) is not expected_type:
            raise _make_mismatch(value, expected_type.__name__)
        return value

    return _make_symmetric(check_type)


def _check_string(value: object) -> str:
    if type(value) is not str:
        raise _make_mismatch(value, "str")
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise MismatchError("has an unpaired surrogate") from None
    return value


def _check_float(value: object) -> float:
    if type(value) is int and abs(value) <= 2**53:
        return float(value)
    if type(value) is not float:
        raise _make_mismatch(value, "float, or an int up to 2**53")
    if not math.isfinite(value):
        raise MismatchError(f"is {value}, which JSON does not preserve")
    return value


def _decode_float(value: object, _: DecodeReport) -> float:
    # Go and JavaScript write a float below 1e21 without an exponent.
    is_large_float = type(value) is int and 2**53 < abs(value) < 1e21 and is_shortest_form(float(value), str(value))
    return _check_float(float(value) if is_large_float or type(value) is RoundedFloat else value)  # type: ignore[arg-type]


def _make_textual(value_type: type, format_text: Callable[[Any], str], parse_text: Callable[[str], Any]) -> Converter:
    def encode(value: object) -> str:
        if _get_type(value) is not value_type:
            raise _make_mismatch(value, value_type.__name__)
        return format_text(value)

    def decode(value: object, _: DecodeReport) -> Any:
        if value is None and value_type is bytes:  # Go encodes an empty slice so.
            return b""
        try:
            return parse_text(_check_string(value))
        except (ValueError, ArithmeticError):
            raise MismatchError(f"is {value!r:.64}, which is no valid {value_type.__name__}") from None

    return Converter(encode, decode)


def _require_fixed_offset(time: datetime) -> datetime:
    if time.tzinfo is None:
        raise MismatchError("is a datetime without a time zone")
    if time.tzinfo.utcoffset(None) is None:
        raise MismatchError(f"has the time zone {time.tzinfo}, but JSON keeps only an offset; use astimezone(UTC)")
    return time


def _make_choice(values_by_json: list[tuple[Any, Any]]) -> Converter:
    def select(value: object, pairs: list[tuple[Any, Any]]) -> Any:
        for source, target in pairs:
            if type(source) is type(value) and source == value:
                return target
        raise MismatchError(f"is {value!r:.64}, expected one of {[source for source, _ in pairs]}")

    if any(type(json_value) not in (str, int, bool, types.NoneType) for json_value, _ in values_by_json):
        raise TypeError(f"the values {values_by_json} are not supported; expected strings or integers")
    inverse = [(value, json_value) for json_value, value in values_by_json]
    return Converter(lambda value: select(value, inverse), lambda value, _: select(value, values_by_json))


def _make_optional(inner: Converter) -> Converter:
    return Converter(
        lambda value: None if value is None else inner.encode(value),
        lambda value, report: None if value is None else inner.decode(value, report),
    )


def _make_list(element: Converter) -> Converter:
    def encode(value: object) -> list[Any]:
        if type(value) is not list:
            raise _make_mismatch(value, "list")
        return [_encode_element(element, index, member) for index, member in enumerate(value)]

    def decode(value: object, report: DecodeReport) -> list[Any]:
        if value is None:  # Go encodes an empty slice or map so.
            return []
        if not isinstance(value, list):
            raise _make_mismatch(value, "an array")
        return [_decode_element(element, index, member, report) for index, member in enumerate(value)]

    return Converter(encode, decode)


def _check_key(key: object) -> str:
    if type(key) is not str:
        raise MismatchError(f"has the key {key!r:.64}, expected a str")
    return _check_string(key)


def _make_dict(element: Converter) -> Converter:
    def encode(value: object) -> dict[str, Any]:
        if type(value) is not dict:
            raise _make_mismatch(value, "dict")
        return {_check_key(key): _encode_element(element, key, member) for key, member in value.items()}

    def decode(value: object, report: DecodeReport) -> dict[str, Any]:
        if value is None:
            return {}
        if not isinstance(value, dict):
            raise _make_mismatch(value, "an object")
        return {_check_key(key): _decode_element(element, key, member, report) for key, member in value.items()}

    return Converter(encode, decode)


def _check_class_attributes(dataclass_type: type, annotations: dict[str, Any]) -> None:
    """Refuses a class whose instances can have data outside their fields and their __dict__, which encode checks."""
    field_names = {field.name for field in dataclasses.fields(dataclass_type)}
    for owner in dataclass_type.__mro__:
        if issubclass(owner, list | dict | set | frozenset | tuple | str | bytes | int | float):
            raise TypeError(f"{owner.__name__} inherits from a built-in type, whose content is no field")
        for name, value in vars(owner).items():
            annotation = annotations.get(name)
            is_declared = name in field_names or ClassVar in (annotation, typing.get_origin(annotation))
            is_internal = name.startswith("__") or name in ("_abc_impl", "_is_protocol", "_is_runtime_protocol")
            is_code = isinstance(value, type) or hasattr(type(value), "__get__")
            if isinstance(annotation, dataclasses.InitVar) or is_declared or is_internal:
                continue
            if not is_code or isinstance(value, types.MemberDescriptorType):
                raise TypeError(
                    f"{owner.__name__}.{name} is no field, so JSON omits it; give it an annotation and its class the "
                    "decorator @dataclass, or annotate it as a ClassVar"
                )


class _DataclassConverter:
    """It resolves the annotations on first use, because a dataclass may contain itself."""

    def __init__(self, dataclass_type: type) -> None:
        self._type = dataclass_type
        self._attribute_names = {field.name for field in dataclasses.fields(dataclass_type)}
        self._has_initializer = has_initializer(dataclass_type)

    @functools.cached_property
    def layout(self) -> tuple[dict[str, tuple[dataclasses.Field[Any], Converter]], str | None]:
        """The fields by JSON name, and the name of the UnknownFields field."""
        annotations = typing.get_type_hints(self._type, include_extras=True)
        _check_class_attributes(self._type, annotations)
        fields: dict[str, tuple[dataclasses.Field[Any], Converter]] = {}
        unknown_name = None
        for field in dataclasses.fields(self._type):
            json_name = field.metadata.get("json", field.name)
            if not field.init or json_name in fields:
                raise TypeError(f"field {self._type.__name__}.{field.name} has init=False or a repeated JSON name")
            if annotations[field.name] != UnknownFields:
                fields[json_name] = field, get_converter(annotations[field.name])
            elif unknown_name:
                raise TypeError(f"{self._type.__name__} has two fields of the type keelson.UnknownFields")
            else:
                unknown_name = field.name
        return fields, unknown_name

    def encode(self, value: object) -> dict[str, Any]:
        if type(value) is not self._type:
            raise _make_mismatch(value, self._type.__name__)
        fields, unknown_name = self.layout
        for name in getattr(value, "__dict__", ()):
            if name not in self._attribute_names and not isinstance(
                getattr(self._type, name, None), functools.cached_property
            ):
                raise MismatchError(f"has the attribute {name!r}, which is no field of {self._type.__name__}")
        encoded = {
            name: _encode_element(converter, name, getattr(value, field.name))
            for name, (field, converter) in fields.items()
        }
        if not unknown_name:
            return encoded
        unknown: dict[str, Any] = _JSON_OBJECT.encode(getattr(value, unknown_name))
        if repeated_names := unknown.keys() & encoded.keys():
            raise MismatchError(f"has the field {min(repeated_names)!r} also in {unknown_name}")
        return unknown | encoded

    def decode(self, value: object, report: DecodeReport) -> object:
        if not isinstance(value, dict):
            raise _make_mismatch(value, "an object")
        fields, unknown_name = self.layout
        arguments, missing_names = {}, []
        for name, (field, converter) in fields.items():
            if name in value:
                arguments[field.name] = _decode_element(converter, name, value[name], report)
            elif field.default is dataclasses.MISSING and field.default_factory is dataclasses.MISSING:
                raise MismatchError(f"lacks the field {name!r}")
            else:
                arguments[field.name] = make_default(field)
                missing_names.append(name)
        unknown = {name: member for name, member in value.items() if name not in fields}
        if unknown_name:
            arguments[unknown_name] = _JSON_OBJECT.decode(unknown, report)
        else:
            report.dropped_paths.extend([name] for name in unknown)
        decoded = self._create_instance(arguments, report)
        for name in missing_names:
            field, converter = fields[name]
            report.defaults.append((value, name, converter, getattr(decoded, field.name)))
        return decoded

    def _create_instance(self, arguments: dict[str, Any], report: DecodeReport) -> object:
        if not self._has_initializer:
            return self._type(**arguments)
        if not report.skips_initializers:
            return copy_value(self._type(**arguments))  # The initializer may assign a shared object.
        instance: object = object.__new__(self._type)
        for name, argument in arguments.items():
            object.__setattr__(instance, name, argument)
        return instance


def _check_json(value: object) -> Any:
    """Returns a copy of a value that consists of JSON's own types."""
    if isinstance(value, list):
        return _JSON_ARRAY.encode(value)
    if isinstance(value, dict):
        return _JSON_OBJECT.encode(value)
    if isinstance(value, RoundedFloat):
        raise MismatchError(f"is the number {value.text:.64}, which a float rounds to {value}; use a string")
    if type(value) not in (str, int, float, bool, types.NoneType):
        raise _make_mismatch(value, "a JSON value, because its annotation is Any")
    return _SCALARS[type(value)].encode(value)


def encode_by_value(value: object) -> Any:
    """Encodes a value that has no annotation. That of its receiver selects the types of the containers."""
    value_type: Any = _get_type(value)
    if value_type in _SCALARS or dataclasses.is_dataclass(value_type) or isinstance(value, enum.Enum):
        return get_converter(value_type).encode(value)
    if isinstance(value, list | tuple):
        return _ANY_ARRAY.encode(list(value))
    if isinstance(value, dict):
        return _ANY_OBJECT.encode(dict(value.items()))
    raise _make_mismatch(value, "a JSON value or a dataclass")


_JSON = _make_symmetric(_check_json)
_JSON_ARRAY, _JSON_OBJECT = _make_list(_JSON), _make_dict(_JSON)
_BY_VALUE = Converter(encode_by_value, _JSON.decode)
_ANY_ARRAY, _ANY_OBJECT = _make_list(_BY_VALUE), _make_dict(_BY_VALUE)

_SCALARS: dict[Any, Converter] = {
    types.NoneType: _make_exact(types.NoneType),
    bool: _make_exact(bool),
    int: _make_exact(int),
    float: Converter(_check_float, _decode_float),
    str: _make_symmetric(_check_string),
    bytes: _make_textual(
        bytes, lambda data: base64.b64encode(data).decode(), lambda text: base64.b64decode(text, validate=True)
    ),
    Decimal: _make_textual(Decimal, str, Decimal),
    datetime: _make_textual(
        datetime,
        lambda time: format_time(_require_fixed_offset(time)),
        lambda text: _require_fixed_offset(parse_time(text)),
    ),
}

_OPTIONAL_BYTES = _make_optional(_SCALARS[bytes])

_converters: dict[Any, Converter] = {Any: _JSON, object: _JSON, None: _SCALARS[types.NoneType], **_SCALARS}


def get_converter(annotation: Any) -> Converter:
    """Raises TypeError if annotation, or that of one of its parts, is not supported."""
    converter = _converters.get(annotation)
    if converter is not None:
        return converter
    if not (isinstance(annotation, type) and dataclasses.is_dataclass(annotation)):
        converter = _converters[annotation] = _make_converter(annotation)
        return converter
    fields = _DataclassConverter(annotation)
    converter = _converters[annotation] = Converter(fields.encode, fields.decode)
    try:
        _ = fields.layout
    except BaseException:
        del _converters[annotation]
        raise
    return converter


def is_raw(annotation: Any) -> bool:
    """Reports whether a whole input, output or payload passes unchanged. Raises TypeError like get_converter."""
    converter = get_converter(annotation)
    if converter is _OPTIONAL_BYTES:
        raise TypeError(f"the type {annotation!r} is not supported outside a dataclass: any bytes pass unchanged")
    return converter is _SCALARS[bytes]


def _make_converter(annotation: Any) -> Converter:
    origin, arguments = typing.get_origin(annotation) or annotation, typing.get_args(annotation)
    if origin is Annotated:
        return get_converter(arguments[0])
    if isinstance(annotation, typing.NewType):
        return get_converter(annotation.__supertype__)
    if origin is list:
        return _make_list(get_converter(arguments[0] if arguments else Any))
    if origin is dict and (not arguments or arguments[0] is str):
        return _make_dict(get_converter(arguments[1] if arguments else Any))
    if origin in (typing.Union, types.UnionType) and len(arguments) == 2 and types.NoneType in arguments:
        inner = get_converter(arguments[1 - arguments.index(types.NoneType)])
        return _OPTIONAL_BYTES if inner in (_SCALARS[bytes], _OPTIONAL_BYTES) else _make_optional(inner)
    if origin is Literal:
        return _make_choice([(value, value) for value in arguments])
    if isinstance(annotation, enum.EnumType):
        members: list[enum.Enum] = list(annotation)
        return _make_choice([(member.value, member) for member in members])
    raise TypeError(
        f"the type {annotation!r} is not supported; expected a dataclass, list[T], dict[str, T], T | None, an Enum, "
        "a Literal, str, int, float, bool, bytes, Decimal, datetime or Any"
    )
