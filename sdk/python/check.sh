#!/usr/bin/env bash
# Lints and type-checks the SDK. Then it builds the package, installs it outside the checkout, and tests that installation.
# It needs Go, and a python3 with the packages that .ci/run lists.
set -euo pipefail
cd "$(dirname "$0")"
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1

ruff check --no-cache
ruff format --no-cache --check
mypy --cache-dir "$work_directory/mypy"

mkdir "$work_directory/source"
cp -R pyproject.toml src "$work_directory/source"
python3 -m build --no-isolation --outdir "$work_directory/dist" "$work_directory/source" --quiet
python3 -m pip install --quiet --no-index --no-deps --root-user-action ignore --target "$work_directory/installed" "$work_directory"/dist/*.whl
export PYTHONPATH=$work_directory/installed

python3 -m pytest --quiet -p no:cacheprovider
go test -count=1 -tags python -run Python ../../test/conformance
