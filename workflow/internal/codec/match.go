package codec

import (
	"fmt"
	"slices"
	"strconv"
)

// A Go value cannot carry the fields that its type lacks, so this file finds what each stored object has become after
// a step. A wrong match would give one object the fields of another, so an uncertain one is an error.

// matchTrees sets the counterparts between the states before and after a step.
func matchTrees(before, after *jsonNode) (err error) {
	matchNodes(before, after)
	// A displaced object is no longer where it was with the same value. The step may have moved it.
	displacedByText := map[string][]*jsonNode{}
	before.walkTree(func(current *jsonNode) bool {
		isDisplaced := !isUnchanged(current)
		if isDisplaced && current.isObject() {
			displacedByText[current.text] = append(displacedByText[current.text], current)
		}
		return isDisplaced
	})
	after.walkTree(func(current *jsonNode) bool {
		if err == nil && !isUnchanged(current) {
			err = matchMovedObject(current, displacedByText[current.text])
		}
		return err == nil && !isUnchanged(current)
	})
	if err != nil {
		return err
	}
	return checkRemovedObjects(before, after)
}

func isUnchanged(current *jsonNode) bool {
	return current.counterpart != nil && current.counterpart.text == current.text
}

// matchNodes makes two nodes counterparts, and matches their children.
func matchNodes(before, after *jsonNode) {
	if before.kind != after.kind {
		return
	}
	before.counterpart = after
	after.counterpart = before
	if !after.isObject() {
		matchElements(before.children, after.children)
		return
	}
	for _, field := range after.children {
		if previous := before.fieldsByName[field.name]; previous != nil {
			matchNodes(previous, field)
		}
	}
}

func groupIndexesByText(elements []*jsonNode) map[string][]int {
	indexes := map[string][]int{}
	for index, element := range elements {
		indexes[element.text] = append(indexes[element.text], index)
	}
	return indexes
}

// matchElements matches the unchanged elements of an array, and then those that the step modified in place.
func matchElements(before, after []*jsonNode) {
	if len(before) == 0 || len(after) == 0 {
		return
	}
	hasShifted := len(after) < len(before)
	afterIndexes := groupIndexesByText(after)
	for text, beforeIndexes := range groupIndexesByText(before) {
		for rank, index := range beforeIndexes {
			if len(afterIndexes[text]) >= len(beforeIndexes) {
				matchNodes(before[index], after[afterIndexes[text][rank]])
				hasShifted = hasShifted || afterIndexes[text][rank] != index
			} else if len(after) >= len(before) && after[index].text == text {
				matchNodes(before[index], after[index])
			}
		}
	}
	if hasShifted {
		return
	}
	owners := indexFieldOwners(before)
	for index, previous := range before {
		next := after[index]
		if previous.counterpart == nil && next.counterpart == nil && isModifiedInPlace(previous, next, owners, len(after) > len(before)) {
			matchNodes(previous, next)
		}
	}
}

type fieldValue struct{ name, text string }

// indexFieldOwners maps each field value to the only element that has it, or to nil if several have it.
func indexFieldOwners(elements []*jsonNode) map[fieldValue]*jsonNode {
	owners := map[fieldValue]*jsonNode{}
	for _, element := range elements {
		for _, field := range element.children {
			key := fieldValue{field.name, field.text}
			if _, found := owners[key]; found {
				owners[key] = nil
			} else {
				owners[key] = element
			}
		}
	}
	return owners
}

// isModifiedInPlace reports whether two different elements with the same index are one element. hasGrown means that an
// append may have changed all addresses.
func isModifiedInPlace(before, after *jsonNode, owners map[fieldValue]*jsonNode, hasGrown bool) bool {
	sharedCounts := map[*jsonNode]int{}
	hasChangedString := false
	hasKeptString := false
	for _, field := range after.children {
		if owner := owners[fieldValue{field.name, field.text}]; owner != nil {
			sharedCounts[owner]++
		}
		if previous := before.fieldsByName[field.name]; previous != nil && previous.kind == '"' && previous.text != `""` {
			hasChangedString = hasChangedString || previous.text != field.text
			hasKeptString = hasKeptString || previous.text == field.text
		}
	}
	for _, count := range sharedCounts {
		if count > sharedCounts[before] {
			return false // The step has also reordered the elements.
		}
	}
	if after.address != nil && after.address == before.address {
		return hasKeptString || !hasChangedString // An element without any of its strings has lost its identifier.
	}
	return hasGrown && sharedCounts[before] > 0 && !hasChangedString
}

// matchMovedObject handles a new or changed value that equals the displaced objects in sources.
func matchMovedObject(after *jsonNode, sources []*jsonNode) error {
	if len(sources) == 0 {
		return nil
	}
	if after.counterpart != nil && after.counterpart.containsUnknown {
		return makeMatchError(after.counterpart)
	}
	index := slices.IndexFunc(sources, func(source *jsonNode) bool { return source.containsUnknown })
	if index < 0 {
		return nil
	}
	moved := sources[index]
	for _, source := range sources {
		isReplaced := source.counterpart != nil && !isUnchanged(source)
		if isReplaced || source.stored == nil || source.stored.text != moved.stored.text {
			return makeMatchError(moved)
		}
	}
	matchNodes(moved, after)
	return nil
}

// checkRemovedObjects returns an error if a removed object with unknown fields may live on as a new one.
func checkRemovedObjects(before, after *jsonNode) (err error) {
	addedNames := map[string]bool{}
	hasAddedObject := false
	after.walkTree(func(current *jsonNode) bool {
		if current.counterpart == nil && current.isObject() {
			hasAddedObject = true
			for _, field := range current.children {
				addedNames[field.name] = true
			}
		}
		return !isUnchanged(current)
	})
	isAddedName := func(field *jsonNode) bool { return addedNames[field.name] }
	before.walkTree(func(current *jsonNode) bool {
		if err == nil && hasAddedObject && current.counterpart == nil && len(current.unknownFields) > 0 &&
			(len(current.children) == 0 || slices.ContainsFunc(current.children, isAddedName)) {
			err = makeMatchError(current)
		}
		return current.containsUnknown
	})
	return err
}

func makeMatchError(before *jsonNode) error {
	var field string
	before.walkTree(func(current *jsonNode) bool {
		if field == "" && len(current.unknownFields) > 0 {
			field = formatPath(current) + "/" + current.unknownFields[0].name
		}
		return field == ""
	})
	return fmt.Errorf("the stored field %s is unknown to this worker, and the step moved or replaced its object, so the field has no "+
		"certain owner; deploy the code that declares it, or give the struct a map[string]json.RawMessage with the tag `json:\",embed\"`", field)
}

func formatPath(current *jsonNode) string {
	switch {
	case current.parent == nil:
		return ""
	case current.parent.isObject():
		return formatPath(current.parent) + "/" + current.name
	default:
		return formatPath(current.parent) + "/" + strconv.Itoa(slices.Index(current.parent.children, current))
	}
}
