import subprocess
import sys
from pathlib import Path

from google.protobuf import descriptor_pb2, descriptor_pool

from keelson.v1 import store_pb2, worker_pb2, workflow_pb2


def test_generated_fields_match_the_schemas(tmp_path: Path) -> None:
    """The modules may lack a new field that the SDK does not use. generate.sh updates them."""
    files = [module.DESCRIPTOR for module in (store_pb2, worker_pb2, workflow_pb2)]
    command = [sys.executable, "-m", "grpc_tools.protoc", "-I.", "--include_imports", f"-o{tmp_path / 'schemas'}"]
    subprocess.run([*command, *(file.name for file in files)], cwd=Path(__file__).parents[3] / "proto", check=True)
    pool = descriptor_pool.DescriptorPool()
    for schema in descriptor_pb2.FileDescriptorSet.FromString((tmp_path / "schemas").read_bytes()).file:
        pool.Add(schema)
    fields = [field for file in files for message in file.message_types_by_name.values() for field in message.fields]
    assert fields
    for field in fields:
        current = pool.FindFieldByName(field.full_name)
        assert (field.full_name, field.number, field.type) == (current.full_name, current.number, current.type)
