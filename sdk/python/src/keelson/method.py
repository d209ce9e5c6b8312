"""What callers and workers share about a workflow type."""

from collections.abc import Mapping
from typing import Any, Generic, TypeVar

from keelson._converters import is_raw
from keelson.items import check_string

Input = TypeVar("Input")
Output = TypeVar("Output")

MAX_METADATA_ENTRIES = 16


class Method(Generic[Input, Output]):
    """A method of a workflow type. WorkflowType.handle returns one; declare one that is implemented elsewhere as

    charge = Method[Amount, Status]("shipment", "charge", Status)

    output_type is an annotation. With the default, an output is a plain JSON value.
    """

    def __init__(self, workflow_type: str, name: str, output_type: Any = Any) -> None:
        self.workflow_type = check_string("workflow_type", workflow_type)
        self.name = check_string("name", name)
        self.output_type = output_type
        is_raw(output_type)


class ReplyMethod(Generic[Output]):
    """A method that handles the replies to requests. WorkflowType.handle_reply returns one."""

    def __init__(self, workflow_type: str, name: str) -> None:
        self.workflow_type = workflow_type
        self.name = name


def check_metadata(metadata: Mapping[str, str] | None) -> dict[str, str]:
    """Returns a copy. The node checks the size, but would close a worker's stream for very many entries."""
    if metadata is None:
        return {}
    if len(metadata) > MAX_METADATA_ENTRIES:
        raise ValueError(f"metadata has {len(metadata)} entries; the limit is {MAX_METADATA_ENTRIES} entries")
    return {check_string("a metadata key", key): check_string(f"metadata {key!r}", metadata[key]) for key in metadata}
