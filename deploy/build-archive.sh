#!/usr/bin/env bash
# Builds keelson-VERSION-OS-ARCH.tar.gz and its checksum: the static binaries keelson and keelson-migrate, the manual,
# the .proto files and the deployment files.
#
# Usage: deploy/build-archive.sh [VERSION [OUTPUT_DIRECTORY]]
# VERSION defaults to "git describe", OUTPUT_DIRECTORY to dist/. GOOS and GOARCH select the platform.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
version=${1:-$(git -C "$repository" describe --tags --match 'v*' --always --dirty)}
output_directory=${2:-$repository/dist}
if [[ ! $version =~ ^[0-9A-Za-z][0-9A-Za-z.+-]*$ ]]; then
  echo "VERSION \"$version\" may hold only letters, digits, periods, plus signs and hyphens" >&2
  exit 2
fi

name=keelson-$version-$(go env GOOS)-$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$staging_directory/$name/deploy" "$output_directory"

linker_flags="-s -w -X github.com/dilworth-freight/keelson/internal/base/version.release=$version"
CGO_ENABLED=0 go -C "$repository/tools/migrate" build -buildvcs=false -o "$staging_directory/$name/keelson-migrate" \
  -ldflags "$linker_flags" .
# Without grpcnotrace, a dependency links text/template, and the linker then keeps 16 MB of unused methods.
CGO_ENABLED=0 go -C "$repository" build -tags grpcnotrace -buildvcs=false -o "$staging_directory/$name/keelson" \
  -ldflags "$linker_flags" ./cmd/keelson
cp -R "$repository"/{*.md,docs} "$staging_directory/$name/"
# The repository's README starts from the source, which the archive lacks.
{
  sed '/^## Run it$/,$d' "$repository/README.md"
  cat "$repository/deploy/archive-start.txt"
  sed -n '/^## Guarantees$/,$p' "$repository/README.md"
} >"$staging_directory/$name/README.md"
cp -R "$repository"/deploy/{kubernetes,prometheus,systemd} "$staging_directory/$name/deploy/"
mkdir -p "$staging_directory/$name/proto/keelson/v1"
cp "$repository"/proto/keelson/v1/*.proto "$staging_directory/$name/proto/keelson/v1/"

# A link to a file that only the source tree has becomes plain text.
link_pattern='\[([^][]*)\]\(([^):#[:space:]"]+)(#[^)]*)?\)'
fence_pattern='^`\{3\}'
find "$staging_directory/$name" -name '*.md' | while IFS= read -r page; do
  text=$(<"$page")
  while IFS= read -r link; do
    if [[ $link =~ $link_pattern && ! -e ${page%/*}/${BASH_REMATCH[2]} ]]; then
      text=${text//"$link"/"${BASH_REMATCH[1]}"}
    fi
  done < <(sed "/$fence_pattern/,/$fence_pattern/d" "$page" | grep -oE "$link_pattern")
  printf '%s\n' "$text" >"$page"
done

tar -czf "$output_directory/$name.tar.gz" -C "$staging_directory" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
