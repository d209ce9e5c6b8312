package checker

import (
	"fmt"
	"strings"
)

// maxDescribedItems limits the items in the description of a scan.
const maxDescribedItems = 8

func describeOperation(operation *Operation) string {
	if operation == nil {
		return "end of history"
	}
	switch operation.Kind {
	case KindGet:
		return fmt.Sprintf("get(%q) -> %s", operation.SortKey, describeItems(operation.Items))
	case KindScan:
		items := operation.Items[:min(len(operation.Items), maxDescribedItems)]
		return fmt.Sprintf("scan(%q, %q, reverse=%t, limit=%d) -> %d items %s", operation.Scan.StartKey,
			operation.Scan.EndKey, operation.Scan.Reverse, operation.Scan.Limit, len(operation.Items), describeItems(items))
	case KindWrite:
		return describeWrite(operation)
	default:
		return fmt.Sprintf("%s%+v in [%v, %v]", operation.Kind, *operation.Step, operation.Start, operation.End)
	}
}

func describeWrite(write *Operation) string {
	var parts []string
	for _, condition := range write.Conditions {
		parts = append(parts, fmt.Sprintf("if %q@%d", condition.SortKey, condition.Version))
	}
	for _, mutation := range write.Mutations {
		part := fmt.Sprintf("%s %q", mutation.Action, mutation.SortKey)
		switch mutation.Action {
		case ActionPut:
			part += fmt.Sprintf("=%q", mutation.Value)
		case ActionIncrement:
			part += fmt.Sprintf("%+d", mutation.Delta)
		case ActionDelete:
		}
		parts = append(parts, part)
	}
	result := string(write.Outcome)
	if write.Outcome == OutcomeOK {
		result = fmt.Sprintf("version %d, counters %v", write.Version, write.Counters)
	}
	return fmt.Sprintf("write(%s) -> %s", strings.Join(parts, ", "), result)
}

func describeItems[T fmt.Stringer](items []T) string { return fmt.Sprint(items) }

func (i Item) String() string { return fmt.Sprintf("%q=%q@%d", i.SortKey, i.Value, i.Version) }

func (i modelItem) String() string {
	if i.isUnbound {
		return i.Item.String() + "+"
	}
	return i.Item.String()
}
