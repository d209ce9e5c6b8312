package codec

import (
	"cmp"
	"encoding"
	stdjson "encoding/json"
	"fmt"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var (
	timeType          = reflect.TypeFor[time.Time]()
	numberType        = reflect.TypeFor[stdjson.Number]()
	rawMessageType    = reflect.TypeFor[stdjson.RawMessage]()
	protoMessageType  = reflect.TypeFor[interface{ ProtoMessage() }]()
	textMarshalerType = reflect.TypeFor[encoding.TextMarshaler]()
	textAppenderType  = reflect.TypeFor[encoding.TextAppender]()
	jsonMarshalers    = []reflect.Type{reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.MarshalerTo]()}
	jsonUnmarshalers  = []reflect.Type{reflect.TypeFor[json.Unmarshaler](), reflect.TypeFor[json.UnmarshalerFrom]()}
	allMarshalers     = append([]reflect.Type{textMarshalerType, textAppenderType}, jsonMarshalers...)
	allUnmarshalers   = append([]reflect.Type{reflect.TypeFor[encoding.TextUnmarshaler]()}, jsonUnmarshalers...)
)

// typeTraits describes a type together with all the types that it contains.
type typeTraits struct {
	// encodeError is the first part that an encoding would omit, and decodeError the first that cannot be restored.
	encodeError, decodeError         error
	hasInterface, hasNumber, hasTime bool
	// hasCustomDecoder means that an UnmarshalJSON method may skip unknown fields without an error.
	hasCustomDecoder bool
	// hasTextDecoder means that an UnmarshalText method may supply a value.
	hasTextDecoder bool
	// hasLegacyStruct marks a struct that encoding/json accepts, and the library only in its legacy mode.
	hasLegacyStruct bool
	// hasKeyMethod marks a map key with a method that encoding/json does not call on keys.
	hasKeyMethod        bool
	hasPromotedAppender bool
	// hasLibraryField marks an unexported field that the user can neither export nor tag. It must be zero.
	hasLibraryField bool
	// libraryFields are the indexes of those fields in the root struct itself, through its embedded structs.
	libraryFields [][]int
}

type typeInspector struct {
	typeTraits
	root    reflect.Type
	visited map[reflect.Type]bool
	// libraryDepth counts the structs of other modules that contain the current type.
	libraryDepth int
}

func inspectType(root reflect.Type) typeTraits {
	inspector := typeInspector{root: root, visited: map[reflect.Type]bool{}}
	inspector.visitType(root, root.String())
	return inspector.typeTraits
}

func implementsAny(valueType reflect.Type, interfaces []reflect.Type) bool {
	return slices.ContainsFunc(interfaces, reflect.PointerTo(valueType).Implements)
}

func (i *typeInspector) refuseEncoding(format string, arguments ...any) {
	i.encodeError = cmp.Or(i.encodeError, fmt.Errorf(format, arguments...))
}

func (i *typeInspector) refuseDecoding(format string, arguments ...any) {
	i.decodeError = cmp.Or(i.decodeError, fmt.Errorf(format, arguments...))
}

func (i *typeInspector) visitType(current reflect.Type, path string) {
	if i.visited[current] {
		return
	}
	i.visited[current] = true
	i.hasTime = i.hasTime || current == timeType
	i.hasNumber = i.hasNumber || current == numberType
	if current == timeType || current == rawMessageType {
		return
	}
	i.hasCustomDecoder = i.hasCustomDecoder || implementsAny(current, jsonUnmarshalers)
	i.hasTextDecoder = i.hasTextDecoder || reflect.PointerTo(current).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	i.visitMethods(current, path)
	if implementsAny(current, allMarshalers) {
		return
	}
	switch current.Kind() {
	case reflect.Chan, reflect.Func, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		i.refuseEncoding("%s has type %v, which JSON cannot represent", path, current)
	case reflect.Interface:
		i.hasInterface = true
		if current.NumMethod() > 0 {
			i.refuseDecoding("%s has the interface type %v, which JSON cannot restore", path, current)
		}
	case reflect.Map:
		i.hasKeyMethod = i.hasKeyMethod || hasKeyMethod(current.Key())
		i.visitType(current.Key(), path+"[key]")
		i.visitType(current.Elem(), path+"[]")
	case reflect.Slice, reflect.Array:
		i.visitType(current.Elem(), path+"[]")
	case reflect.Pointer:
		i.visitType(current.Elem(), path)
	case reflect.Struct:
		if !implementsAny(current, allUnmarshalers) {
			i.hasLegacyStruct = i.hasLegacyStruct || json.Unmarshal([]byte("{}"), reflect.New(current).Interface(), losslessOptions) != nil
		} else if _, err := json.Marshal(reflect.New(current).Interface(), losslessOptions); err != nil {
			i.hasLegacyStruct = true
		}
		i.visitFields(current, path, objectScope{owner: current, pathsByName: map[string]string{}})
	}
}

// objectScope is the JSON object that the fields of a struct belong to.
type objectScope struct {
	owner reflect.Type
	// pathsByName holds the fields that were found so far.
	pathsByName map[string]string
	// embedders are the structs, and index the fields, that lead from owner to the current struct.
	embedders []reflect.Type
	index     []int
}

func (i *typeInspector) visitFields(current reflect.Type, path string, scope objectScope) {
	fields := listEncodedFields(current)
	// A struct with no exported field, such as a mutex, is never of use in JSON. The field that holds it needs the tag.
	if isLibraryType(current) && slices.ContainsFunc(fields, reflect.StructField.IsExported) {
		i.libraryDepth++
		defer func() { i.libraryDepth-- }()
	}
	for _, field := range fields {
		fieldPath, index := path+"."+field.Name, slices.Concat(scope.index, field.Index)
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		fieldType := removePointer(field.Type)
		isEmbeddedStruct := field.Anonymous && fieldType.Kind() == reflect.Struct
		if !field.IsExported() && isEmbeddedStruct && field.Type.Kind() == reflect.Pointer {
			i.refuseDecoding("%s is an unexported pointer, which JSON cannot restore", fieldPath)
		}
		switch {
		case !field.IsExported() && !isEmbeddedStruct:
			if scope.owner == i.root {
				i.libraryFields = append(i.libraryFields, index)
			}
			i.hasLibraryField = true
			if i.libraryDepth == 0 && (field.Name != protobufUnknownFields || !isProtobufMessage(current)) {
				i.refuseEncoding("%s is unexported, so JSON omits it; export it, or add the tag `json:\"-\"`", fieldPath)
			}
		case isEmbeddedStruct && name == "" && (fieldType == current || slices.Contains(scope.embedders, fieldType)):
			i.refuseEncoding("%s embeds its own type, so JSON omits it; give the field a name", fieldPath)
		case isEmbeddedStruct && name == "":
			i.visitFields(fieldType, fieldPath, objectScope{scope.owner, scope.pathsByName, append(scope.embedders, current), index})
		case strings.ContainsFunc(name, isInvalidInName):
			i.refuseEncoding("%s has the JSON name %q, which encoding/json ignores; use letters, digits and ASCII punctuation", fieldPath, name)
		default:
			name = cmp.Or(name, field.Name)
			if otherPath, found := scope.pathsByName[name]; found {
				i.refuseEncoding("%s and %s have the same JSON name %q, so JSON omits at least one", otherPath, fieldPath, name)
			}
			scope.pathsByName[name] = fieldPath
			i.hasLegacyStruct = i.hasLegacyStruct || slices.Contains(strings.Split(options, ","), "string") && !isScalar(fieldType)
			i.visitType(field.Type, fieldPath)
		}
	}
}

// isInvalidInName is the rule of encoding/json for the name in a tag.
func isInvalidInName(character rune) bool {
	return !strings.ContainsRune("!#$%&()*+-./:;<=>?@[]^_{|}~ ", character) && !unicode.IsLetter(character) && !unicode.IsDigit(character)
}

func isScalar(valueType reflect.Type) bool {
	zero := reflect.Zero(valueType)
	return zero.CanInt() || zero.CanUint() || zero.CanFloat() || zero.Kind() == reflect.Bool || zero.Kind() == reflect.String
}

var getMainModulePath = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info.Main.Path
	}
	return ""
})

// isLibraryType reports whether another module declares structType. The answer selects only the time of an error.
func isLibraryType(structType reflect.Type) bool {
	path := structType.PkgPath()
	return path != "" && path != "main" && !strings.HasPrefix(path+"/", getMainModulePath()+"/")
}

// protobufUnknownFields is the field in which a generated message keeps the wire fields that its schema lacks.
const protobufUnknownFields = "unknownFields"

func isProtobufMessage(structType reflect.Type) bool {
	return reflect.PointerTo(structType).Implements(protoMessageType)
}

// listEncodedFields omits the fields that hold no data, and those that the user has excluded.
func listEncodedFields(structType reflect.Type) (fields []reflect.StructField) {
	for field := range structType.Fields() {
		isProtobufInternal := slices.Contains([]string{"state", "sizeCache"}, field.Name) && isProtobufMessage(structType)
		if field.Tag.Get("json") != "-" && field.Name != "_" && (field.IsExported() || field.Type.Size() > 0) && !isProtobufInternal {
			fields = append(fields, field)
		}
	}
	return fields
}

func removePointer(valueType reflect.Type) reflect.Type {
	if valueType.Kind() == reflect.Pointer {
		return valueType.Elem()
	}
	return valueType
}

// hasNoRequiredField reports whether valueType is a struct whose zero value has the encoding {}.
func hasNoRequiredField(valueType reflect.Type) bool {
	if valueType.Kind() != reflect.Struct {
		return false
	}
	encoded, err := json.Marshal(reflect.New(valueType).Interface(), losslessOptions, jsonv1.ReportErrorsWithLegacySemantics(true))
	return err == nil && string(encoded) == "{}"
}
