package verify

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/tools/checker"
)

// visitLines calls visit for each complete line of each file that matches one of patterns.
func visitLines(patterns []string, visit func(path string, line []byte) error) error {
	for _, pattern := range patterns {
		paths, err := filepath.Glob(pattern)
		if err != nil {
			return fmt.Errorf("file pattern %q: %w", pattern, err)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
				if err := visit(path, line); err != nil {
					return fmt.Errorf("%s: line %q: %w", path, line, err)
				}
			}
		}
	}
	return nil
}

// ReadLedger reads the billing files of the example workers.
func ReadLedger(patterns ...string) ([]checker.Delivery, error) {
	var deliveries []checker.Delivery
	err := visitLines(patterns, func(_ string, line []byte) error {
		var delivery checker.Delivery
		err := json.Unmarshal(line, &delivery)
		deliveries = append(deliveries, delivery)
		return err
	})
	return deliveries, err
}

// ReadPrimaries reads the "primary started" lines of JSON logs at the debug level. Each file's name is its node's
// name followed by an extension.
func ReadPrimaries(patterns ...string) ([]checker.Primary, error) {
	var primaries []checker.Primary
	err := visitLines(patterns, func(path string, line []byte) error {
		if !bytes.Contains(line, []byte(`"msg":"primary started"`)) {
			return nil
		}
		primary, err := parsePrimary(line)
		primary.Node = id.HashNodeName(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
		primaries = append(primaries, primary)
		return err
	})
	return primaries, err
}

func parsePrimary(line []byte) (checker.Primary, error) {
	var fields struct {
		Partition, Number string
		Voters            []json.RawMessage
	}
	if err := json.Unmarshal(line, &fields); err != nil {
		return checker.Primary{}, err
	}
	var table, generation uint64
	var index, counter uint32
	if _, err := fmt.Sscanf(fields.Partition+" "+fields.Number, "%x/%d %x.%d", &table, &index, &generation, &counter); err != nil {
		return checker.Primary{}, fmt.Errorf("parse partition and number: %w", err)
	}
	primary := checker.Primary{
		Partition: id.MakePartition(id.Table(table), index), Number: id.MakeNumber(id.Generation(generation), counter), Started: true,
	}
	for _, voter := range fields.Voters {
		primary.Voters = append(primary.Voters, string(voter))
	}
	slices.Sort(primary.Voters)
	return primary, nil
}
