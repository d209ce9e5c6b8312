package architecture_test

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// listJavaSuffixes returns the endings of the getters that protoc generates for field, in lower case.
func listJavaSuffixes(field protoreflect.FieldDescriptor) []string {
	suffixes := []string{""}
	switch {
	case field.IsMap():
		return []string{"", "count", "map", "ordefault", "orthrow"}
	case field.Kind() == protoreflect.StringKind:
		suffixes = append(suffixes, "bytes")
	case field.Kind() == protoreflect.EnumKind:
		suffixes = append(suffixes, "value")
	case field.Kind() == protoreflect.MessageKind:
		suffixes = append(suffixes, "builder", "orbuilder")
	}
	if field.IsList() {
		suffixes = append(suffixes, "count", "list")
	}
	return suffixes
}

// After a collision, protoc appends the field numbers to both names, or generates code that does not compile.
func TestJavaAccessorsOfPublicMessagesDoNotCollide(t *testing.T) {
	prefix := string(keelsonv1.File_keelson_v1_store_proto.Package()) + "."
	for messageType := range protoregistry.GlobalTypes.RangeMessages {
		message := messageType.Descriptor()
		if !strings.HasPrefix(string(message.FullName()), prefix) {
			continue
		}
		fieldsByGetter := map[string]protoreflect.Name{}
		for index := range message.Fields().Len() {
			field := message.Fields().Get(index)
			for _, suffix := range listJavaSuffixes(field) {
				getter := strings.ReplaceAll(string(field.Name()), "_", "") + suffix
				if other, isTaken := fieldsByGetter[getter]; isTaken {
					t.Errorf("the fields %s and %s of %s have the same Java getter; rename one", other, field.Name(), message.FullName())
				}
				fieldsByGetter[getter] = field.Name()
			}
		}
	}
}
