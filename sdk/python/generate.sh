#!/usr/bin/env bash
# Generates the SDK's protobuf modules. Use protoc 3.21, as in Debian 12: the output of a later one refuses older runtimes.
set -euo pipefail
cd "$(dirname "$0")"
[[ $(protoc --version) == "libprotoc 3.21."* ]] || { echo "found $(protoc --version), expected 3.21" >&2 && exit 1; }
protoc -I../../proto --python_out=src --pyi_out=src ../../proto/keelson/v1/{store,workflow,worker}.proto
