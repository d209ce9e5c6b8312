"""Reads the annotations of the application's functions."""

import inspect
import typing
from collections.abc import Callable
from typing import Any

from keelson._converters import is_raw


def check_function(function: Callable[..., Any]) -> None:
    """The call of such a function would run none of its code, and would look like a success."""
    tests = inspect.iscoroutinefunction, inspect.isgeneratorfunction, inspect.isasyncgenfunction
    if any(test(function) for test in tests):
        raise TypeError(f"{function!r} is asynchronous or a generator; the worker runs plain functions on threads")


def check_result(result: object) -> object:
    """Is check_function for a wrapper, which shows its kind only by its result."""
    if inspect.isawaitable(result) or inspect.isgenerator(result) or inspect.isasyncgen(result):
        raise TypeError(f"the function has returned {result!r}; the worker runs plain functions on threads")
    return result


def read_signature(function: Callable[..., Any]) -> inspect.Signature:
    """Returns the signature with evaluated annotations, and Any for a missing one."""
    check_function(function)
    signature = inspect.signature(function, eval_str=True)
    parameters = [
        parameter.replace(annotation=Any) if parameter.annotation is parameter.empty else parameter
        for parameter in signature.parameters.values()
    ]
    return_annotation = Any if signature.return_annotation is signature.empty else signature.return_annotation
    return signature.replace(parameters=parameters, return_annotation=return_annotation)


def read_type_argument(function: Callable[..., Any], parameter_index: int) -> Any:
    """Returns T for the last required parameter, such as Effect[T]."""
    signature = read_signature(function)
    try:
        signature.bind(*range(parameter_index + 1))
    except TypeError as error:
        raise TypeError(f"{function!r} cannot take {parameter_index + 1} arguments: {error}") from None
    parameters = list(signature.parameters.values())[: parameter_index + 1]
    (argument,) = typing.get_args(parameters[-1].annotation) or (Any,)
    is_raw(argument)
    return argument
