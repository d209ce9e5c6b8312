package sim

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// family is a set of related faults, with the checks and the operator's actions that belong to them. A file adds one with
//
//	var _ = registerFamily(family{name: "example", faults: []fault{...}, setUp: setUpExample})
type family struct {
	name   string
	faults []fault
	// setUp, which may be nil, runs in every world before its machines exist, also in scripts and if the family's faults
	// are not selected. It subscribes to w.hooks. It may change w.parameters only if w.isSelected(name).
	setUp func(w *world)
}

type fault struct {
	name   string
	weight int
	// inject returns false if the fault is not possible now.
	inject func(i *injector) bool
}

// families is sorted by name, so that a seed does not depend on the order of the files.
var families []family

func registerFamily(added family) struct{} {
	families = append(families, added)
	slices.SortFunc(families, func(a, b family) int { return cmp.Compare(a.name, b.name) })
	return struct{}{}
}

// ListFamilies returns the names of the fault families.
func ListFamilies() (names []string) {
	for _, listed := range families {
		names = append(names, listed.name)
	}
	return names
}

// Selection restricts the faults of a run. A seed replays only with the same Selection. The zero value selects all.
type Selection struct {
	// Families, unless it is empty, lists the only families whose faults are drawn. All checks run regardless.
	Families []string
	// Focus lists the families whose faults are all enabled in each seed, with a higher weight.
	Focus []string
	// Outages selects several outages in a row with intact disks, without any waiver or operator. See outages.go.
	Outages bool
	// Impairments selects lasting faults of nodes that reach the manager, and no family. See impairments.go.
	Impairments bool
}

// Validate returns an error if s names an unknown family, or any family together with Outages.
func (s Selection) Validate() error {
	if s.Outages && len(s.Families)+len(s.Focus) > 0 {
		return fmt.Errorf("the outage mode has the fixed fault families %v, expected no others", outageFamilies)
	}
	if s.Impairments && (s.Outages || len(s.Families)+len(s.Focus) > 0) {
		return errors.New("the impairment mode has its own faults, expected no outages and no fault family")
	}
	for _, name := range slices.Concat(s.Families, s.Focus) {
		if !slices.Contains(ListFamilies(), name) {
			return fmt.Errorf("unknown fault family %q, expected one of %v", name, ListFamilies())
		}
	}
	return nil
}

// isSelected reports whether the run draws a family's faults and parameters. A script draws none.
func (w *world) isSelected(familyName string) bool {
	s := w.selection
	if s.Outages {
		return slices.Contains(outageFamilies, familyName)
	}
	return !w.isScripted && !s.Impairments && (len(s.Families) == 0 || slices.Contains(s.Families, familyName) || slices.Contains(s.Focus, familyName))
}

// drawFaults returns each fault of a random subset as often as its weight.
func (w *world) drawFaults() (faults []fault) {
	const focusFactor = 3
	share := chooseValue(w.random, 0.3, 0.6, 1)
	for _, listed := range families {
		for _, candidate := range listed.faults {
			switch {
			case slices.Contains(w.selection.Focus, listed.name):
				faults = append(faults, slices.Repeat([]fault{candidate}, focusFactor*candidate.weight)...)
			case w.isSelected(listed.name) && w.drawChance(share):
				faults = append(faults, slices.Repeat([]fault{candidate}, candidate.weight)...)
			}
		}
	}
	return faults
}

// getState returns the world's only value of type T, which is zero at first. A family keeps its state there.
func getState[T any](w *world) *T {
	key := reflect.TypeFor[T]()
	if w.states[key] == nil {
		w.states[key] = new(T)
	}
	return w.states[key].(*T)
}
