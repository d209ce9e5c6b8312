package codec

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dilworth-freight/keelson/internal/base/limits"
)

// suppliedValues finds the parts of a state with a value that is not stored: a zero value, or one of an unmarshal method.
// The next decoding may supply another one, so a step must store those parts although it has not changed them.
type suppliedValues struct {
	canGenerate bool
	// fitsLimit means that the state may be stored with all its defaults.
	fitsLimit bool
	// Each function returns an encoding of the state, split into its parts.
	getRepeated, getRoundTripped func() objectFields
	// listSamples returns further repetitions, of a state with truncated collections.
	listSamples func() []objectFields
}

// splitWholeState returns one part without a name.
func splitWholeState(state jsontext.Value) objectFields {
	return objectFields{[]member{{value: state}}, map[string]int{"": 0}}
}

// hasSuppliedValues reports whether a step with other changes must store a state that it has not changed.
func (s StoredState) hasSuppliedValues() bool {
	if s.stored == nil {
		return s.outdated != nil
	}
	split := s.selectSplit()
	supplied, stored := s.findSuppliedValues(split), split(s.stored)
	return slices.ContainsFunc(split(s.baseline).members, func(part member) bool { return supplied.mustReplace(stored.getValue(part.name), part) })
}

func (s StoredState) selectSplit() func(jsontext.Value) objectFields {
	// The state's own decoder can move a value from one top-level field to another.
	if s.stored.Kind() == '{' && s.baseline.Kind() == '{' && !s.codec.hasRootDecoder() {
		return splitObject
	}
	return splitWholeState
}

// EncodeDefaults follows a step without any change. It returns the state with the defaults that are not stored, or nil.
// The handler may have assigned one of them, which leaves the same memory as a read.
func (s StoredState) EncodeDefaults(pointer any) []byte {
	if len(s.baseline) > limits.MaxValueBytes {
		return nil
	}
	if s.stored == nil {
		if s.outdated == nil || !addsOnlyDefaults(s.outdated, s.baseline) {
			return nil
		}
		return s.baseline
	}
	split := s.selectSplit()
	stored := split(s.stored)
	if !slices.ContainsFunc(split(s.baseline).members, func(part member) bool { return addsOnlyDefaults(stored.getValue(part.name), part.value) }) {
		return nil
	}
	// A step that is perhaps a read must neither fail nor write the same state again.
	if encoded, err := s.EncodeChange(pointer, true); err == nil && hasNewValue(s.stored, encoded) {
		return encoded
	}
	return nil
}

// findSuppliedValues takes the function that defines the parts. It decodes nothing until a part needs it.
func (s StoredState) findSuppliedValues(split func(jsontext.Value) objectFields) suppliedValues {
	normalize := func(data []byte) objectFields {
		normalized, _ := s.codec.normalizeEncoding(data) // An error leaves no parts.
		return split(normalized)
	}
	return suppliedValues{
		canGenerate:     s.codec.traits.hasCustomDecoder || s.codec.traits.hasTextDecoder,
		fitsLimit:       len(s.baseline) <= limits.MaxValueBytes,
		getRepeated:     sync.OnceValue(func() objectFields { return normalize(s.stored) }),
		getRoundTripped: sync.OnceValue(func() objectFields { return normalize(s.baseline) }),
		listSamples: sync.OnceValue(func() []objectFields {
			sample, samples := truncateCollections(s.stored), make([]objectFields, probeRepetitionCount)
			for index := range samples {
				samples[index] = normalize(sample)
			}
			return samples
		}),
	}
}

// mustReplace reports whether an unchanged part needs its new encoding, baseline, instead of its stored bytes.
func (v suppliedValues) mustReplace(stored jsontext.Value, baseline member) bool {
	if v.fitsLimit && addsOnlyDefaults(stored, baseline.value) {
		return true
	}
	if !v.canGenerate || bytes.Equal(stored, baseline.value) {
		return false
	}
	isGenerated := !isReordering(v.getRepeated().getValue(baseline.name), baseline.value)
	if !isGenerated && !isPreserved(baseline.value, stored) {
		// A random choice among a few values can repeat itself.
		samples := v.listSamples()
		isGenerated = slices.ContainsFunc(samples, func(sample objectFields) bool {
			return !isReordering(sample.getValue(baseline.name), samples[0].getValue(baseline.name))
		})
	}
	// No encoding keeps a value that the decoder always overwrites.
	return isGenerated && isReordering(v.getRoundTripped().getValue(baseline.name), baseline.value)
}

// addsOnlyDefaults reports whether baseline adds a value to stored, and drops or alters none.
func addsOnlyDefaults(stored, baseline jsontext.Value) bool {
	return !bytes.Equal(stored, baseline) && isPreserved(stored, baseline) && hasNewValue(stored, baseline)
}

// isReordering reports whether two values differ at most in the order of members and elements, as two encodings of a set may.
func isReordering(first, second jsontext.Value) bool {
	return bytes.Equal(first, second) || len(first) == len(second) && bytes.Equal(sortMembers(first), sortMembers(second))
}

func sortMembers(value jsontext.Value) jsontext.Value {
	members := splitMembers(value)
	if len(members) == 0 {
		return value
	}
	for index := range members {
		members[index].value = sortMembers(members[index].value)
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Or(cmp.Compare(a.name, b.name), bytes.Compare(a.value, b.value)) })
	return joinContainer(value.Kind(), members)
}

// containsPair reports whether predicate holds for a member of first and the corresponding member of second, or nil.
func containsPair(first, second jsontext.Value, predicate func(first, second jsontext.Value) bool) bool {
	others := splitObject(second)
	if second.Kind() == '[' {
		others.members = splitMembers(second)
	}
	for index, child := range splitMembers(first) {
		other := others.getValue(child.name)
		if second.Kind() == '[' && index < len(others.members) {
			other = others.members[index].value
		}
		if predicate(child.value, other) {
			return true
		}
	}
	return false
}

// isPreserved reports whether after has each member of before, with the same value unless that is a zero value.
func isPreserved(before, after jsontext.Value) bool {
	isSameKind := before.Kind() == after.Kind() || before.Kind() == 'f' && after.Kind() == 't'
	if bytes.Equal(before, after) || after != nil && isZeroValue(before) && (isSameKind || before == nil || before.Kind() == 'n') {
		return true
	}
	return isContainer(before) && before.Kind() == after.Kind() &&
		!containsPair(before, after, func(before, after jsontext.Value) bool { return !isPreserved(before, after) })
}

// hasNewValue reports whether after has a value where before has none, or a non-zero value where it has a zero value.
func hasNewValue(before, after jsontext.Value) bool {
	if before == nil || bytes.Equal(before, after) {
		return before == nil && after != nil
	}
	if isContainer(after) {
		return containsPair(after, before, func(after, before jsontext.Value) bool { return hasNewValue(before, after) })
	}
	return isZeroValue(before) && !isZeroValue(after)
}

// isZeroValue also accepts an absent value.
func isZeroValue(value jsontext.Value) bool {
	return slices.Contains([]string{"", "null", "false", "0", `""`, `"0001-01-01T00:00:00Z"`}, string(value))
}
