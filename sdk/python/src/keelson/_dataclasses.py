"""Defaults and initializers of dataclasses: the parts of a decoded value that do not come from its JSON."""

import copy
import dataclasses
import functools
import typing
from typing import Any


def has_initializer(dataclass_type: Any) -> bool:
    """Reports whether the constructor runs the application's code."""
    # @dataclass keeps a class's own __init__. It compiles the generated one inside the function __create_fn__.
    code = getattr(dataclass_type.__init__, "__code__", None)
    is_generated = code is not None and code.co_qualname.startswith("__create_fn__.")
    return hasattr(dataclass_type, "__post_init__") or not (is_generated and dataclass_type.__dataclass_params__.init)


@functools.cache
def contains_initializer(annotation: Any) -> bool:
    """Is has_initializer for annotation and all its parts."""
    pending, visited_types = [annotation], set()
    while pending:
        part = pending.pop()
        if isinstance(part, typing.NewType):
            pending.append(part.__supertype__)
        elif not (isinstance(part, type) and dataclasses.is_dataclass(part)):
            pending.extend(typing.get_args(part))
        elif has_initializer(part):
            return True
        elif part not in visited_types:
            visited_types.add(part)
            pending.extend(typing.get_type_hints(part).values())
    return False


class _CachedValueError(Exception):
    """A dataclass has an attribute that is no field."""


def copy_value(value: Any) -> Any:
    """Returns a copy that shares no list, dict or dataclass with value, and calls no initializer.

    Two references to one object get two copies, as in JSON, except below an initializer, which may have built an index.
    Returns value itself if an initializer has filled a cached_property in it, which may refer to any of its parts.
    """
    try:
        return _copy_part(value, None)
    except _CachedValueError:
        return value


def _copy_part(value: Any, copies_by_id: dict[int, Any] | None) -> Any:
    value_type = type(value)
    is_dataclass = hasattr(value_type, "__dataclass_fields__")
    if not is_dataclass and value_type is not list and value_type is not dict:
        return value
    if copies_by_id is not None and id(value) in copies_by_id:
        return copies_by_id[id(value)]
    copied: Any
    if value_type is list:
        copied = [_copy_part(member, copies_by_id) for member in value]
    elif value_type is dict:
        copied = {key: _copy_part(member, copies_by_id) for key, member in value.items()}
    else:
        return _copy_dataclass(value, copies_by_id)
    if copies_by_id is not None:
        copies_by_id[id(value)] = copied
    return copied


def _copy_dataclass(value: Any, copies_by_id: dict[int, Any] | None) -> Any:
    copied, field_names = copy.copy(value), [field.name for field in dataclasses.fields(value)]
    if any(name not in field_names for name in getattr(value, "__dict__", ())):
        raise _CachedValueError
    if copies_by_id is None and has_initializer(type(value)):
        copies_by_id = {}
    if copies_by_id is not None:
        copies_by_id[id(value)] = copied
    for name in field_names:
        object.__setattr__(copied, name, _copy_part(getattr(value, name), copies_by_id))
    return copied


def make_default(field: dataclasses.Field[Any]) -> Any:
    """Returns a copy, because a factory may return a shared object, and a frozen dataclass may hold a list."""
    return copy_value(field.default if field.default_factory is dataclasses.MISSING else field.default_factory())
