package routing

import (
	"google.golang.org/protobuf/reflect/protoreflect"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// FindChangedSetting returns the first of fieldNames in which two settings differ, or "". Either may be nil.
func FindChangedSetting(expected, actual *keelsonv1.TableSettings, fieldNames []string) string {
	for _, name := range fieldNames {
		field := expected.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(name))
		if field != nil && !actual.ProtoReflect().Get(field).Equal(expected.ProtoReflect().Get(field)) {
			return name
		}
	}
	return ""
}
