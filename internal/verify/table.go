package verify

import (
	"fmt"
	"strconv"

	"github.com/dilworth-freight/keelson/internal/id"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// FindTable returns the table with the given name.
func FindTable(tables []*keelsonv1.TableInfo, name string) (Table, error) {
	for _, table := range tables {
		if table.Name == name {
			tableID, err := strconv.ParseUint(table.Id, 16, id.TableBits)
			return Table{Name: name, ID: id.Table(tableID), PartitionCount: table.PartitionCount}, err
		}
	}
	return Table{}, fmt.Errorf("table %q does not exist", name)
}
