#!/usr/bin/env bash
# Generates the stubs with Debian 12's packages, and compiles and runs the example. docs/guide/java.md lists the packages.
#
# Usage: examples/java/run.sh HTTP_ENDPOINT...
# JAVA_EXAMPLE_PREFIX names a directory into which the packages were unpacked, if they are not installed.
set -euo pipefail

source_directory=$(dirname "$0")
root=${JAVA_EXAMPLE_PREFIX:-}/usr
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

LD_LIBRARY_PATH=$root/lib/$(uname -m)-linux-gnu "$root/bin/protoc" -I"$source_directory/../../proto" -I"$root/include" \
  --java_out="$output_directory" --grpc_out="$output_directory" --plugin=protoc-gen-grpc="$root/bin/grpc_java_plugin" \
  "$source_directory"/../../proto/keelson/v1/*.proto

class_path=$output_directory
for jar in grpc-{api,context,core,netty,protobuf,protobuf-lite,stub} netty-{buffer,codec,codec-http,codec-http2,common,handler,resolver,transport} \
  geronimo-annotation-1.3-spec guava perfmark-api proto-google-common-protos protobuf; do
  class_path+=:$root/share/java/$jar.jar
done
javac -J-XX:TieredStopAtLevel=1 -nowarn -cp "$class_path" -d "$output_directory" "$output_directory"/keelson/v1/*.java
javac -Xlint:all,-path -Werror -cp "$class_path" -d "$output_directory" "$source_directory"/*.java
java -cp "$class_path" Example "$@"
