package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/tools/itemfile"
)

const checkpointInterval = 500 * time.Millisecond

// importCheckpoint is the content of a checkpoint file. Without a path, an import starts at the first line.
type importCheckpoint struct {
	path string
	// isRepeated is true if an earlier import has left the file.
	isRepeated bool
	TableID    uint64 `json:"table_id,string"`
	itemfile.Position
}

func newImportCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Write the items of a JSON Lines file to a table",
		Long: `Write the items of FILE, or of standard input, to a table. Each line is an object such as
  {"partition_key": "shipment-42", "sort_key": "status", "value": "in transit"}
A binary value is in "value_base64". An item without an "expire_time" (RFC 3339) never expires.
An item replaces one with the same keys. The result counts the lines that a later one has overwritten, or that had expired.
The import stops at an invalid line, after it has written all earlier ones.
Run it again, after that or any other failure, and it continues from its checkpoint file.`,
		Example: `  keelson import shipments.jsonl --table shipments
  zcat default.jsonl.gz | keelson import --checkpoint default.checkpoint`,
		Args: requireArguments,
	}
	checkpointPath := command.Flags().String("checkpoint", "", "file that holds the progress until the import ends (default FILE.checkpoint)")
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		input := command.InOrStdin()
		checkpoint := &importCheckpoint{path: *checkpointPath}
		if path := getArgument(arguments, 0); path != "" && path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
			if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
				checkpoint.path = cmp.Or(checkpoint.path, path+".checkpoint")
			}
		}
		layout, err := s.client.GetLayout(command.Context())
		if err != nil {
			return err
		}
		if err := checkpoint.openFile(layout.TableID); err != nil {
			return fmt.Errorf("checkpoint file %s: %w; --checkpoint selects another file", checkpoint.path, err)
		}
		return s.importItems(input, checkpoint)
	})
	return command
}

func (s *commandSession) importItems(input io.Reader, checkpoint *importCheckpoint) error {
	display := newProgress(s.command)
	if checkpoint.LineCount > 0 {
		display.printNotice(fmt.Sprintf("Continuing after line %d, as %s says", checkpoint.LineCount, checkpoint.path))
	}
	saveTime := time.Now()
	reportProgress := func(position itemfile.Position) error {
		if time.Since(saveTime) < checkpointInterval {
			return nil
		}
		saveTime = time.Now()
		display.showCount("Imported lines", position.LineCount)
		return checkpoint.savePosition(position)
	}
	end, summary, err := itemfile.Import(s.command.Context(), s.client, input, checkpoint.Position, checkpoint.isRepeated, reportProgress)
	display.finishDisplay()
	if err == nil {
		if err := s.requireSameTable(checkpoint.TableID); err != nil {
			return markPartlyApplied(err)
		}
	}
	err = markPartlyApplied(err)
	switch {
	case errors.Is(err, itemfile.ErrInputChanged):
		return fmt.Errorf("%w; delete %s to import all lines again", err, checkpoint.path)
	case err != nil && end.LineCount > 0:
		return errors.Join(err, checkpoint.savePosition(end),
			fmt.Errorf("lines 1 to %d are imported; run the same command again to import the rest", end.LineCount))
	}
	if checkpoint.path != "" {
		err = errors.Join(err, os.Remove(checkpoint.path))
	}
	if err != nil {
		return err
	}
	return s.printImportSummary(end.LineCount, summary)
}

func (s *commandSession) printImportSummary(lineCount int, summary itemfile.Summary) error {
	if s.json {
		return s.printJSON(struct {
			LineCount int `json:"line_count"`
			itemfile.Summary
		}{lineCount, summary})
	}
	text, bound := fmt.Sprintf("Imported %d lines", lineCount), ""
	if summary.IsLowerBound {
		bound = "at least "
	}
	if summary.OverwrittenCount > 0 {
		text += fmt.Sprintf("; %s%d overwritten by a later line with the same partition_key and sort_key", bound, summary.OverwrittenCount)
	}
	if summary.ExpiredCount > 0 {
		text += fmt.Sprintf("; %s%d already expired", bound, summary.ExpiredCount)
	}
	return s.printLine("%s", text)
}

// openFile loads the position of an earlier import into the same table, or else creates the file.
func (c *importCheckpoint) openFile(tableID uint64) error {
	content, err := os.ReadFile(c.path)
	if errors.Is(err, fs.ErrNotExist) {
		c.TableID = tableID
		return c.savePosition(itemfile.Position{})
	}
	if c.isRepeated = true; err == nil {
		err = json.Unmarshal(content, c)
	}
	if err == nil && c.TableID != tableID {
		return errors.New("it belongs to an import into another table")
	}
	return err
}

func (c *importCheckpoint) savePosition(position itemfile.Position) error {
	c.Position = position
	content, err := json.Marshal(c)
	if err != nil || c.path == "" {
		return err
	}
	return renameio.WriteFile(c.path, content, 0o600, renameio.WithTempDir(filepath.Dir(c.path)))
}
