package itemfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Position identifies a prefix of an input.
type Position struct {
	LineCount int `json:"line_count"`
	// Hash covers the text of those lines, without the white space around each.
	Hash uint64 `json:"hash,string"`
}

// ErrInputChanged means that the input does not begin with the lines that an earlier import has written.
var ErrInputChanged = errors.New("the input differs from that of the interrupted import")

// lineReader splits an input into lines.
type lineReader struct {
	scanner *bufio.Scanner
	// position includes the line that readLine has returned last.
	position Position
}

func newLineReader(input io.Reader) *lineReader {
	scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(input, 1<<20), unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(nil, maxLineBytes)
	return &lineReader{scanner: scanner}
}

// readLine returns io.EOF after the last line. The text is valid until the next call.
func (r *lineReader) readLine() ([]byte, error) {
	hasLine := r.scanner.Scan()
	switch err := r.scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return nil, fmt.Errorf("line %d is longer than the limit of %d bytes", r.position.LineCount+1, maxLineBytes)
	case err != nil:
		return nil, fmt.Errorf("read line %d: %w", r.position.LineCount+1, err)
	case !hasLine:
		return nil, io.EOF
	}
	text := bytes.TrimSpace(r.scanner.Bytes())
	r.position = Position{LineCount: r.position.LineCount + 1, Hash: xxh3.HashSeed(text, r.position.Hash)}
	return text, nil
}

// skipTo reads the lines up to start, and requires them to have its hash.
func (r *lineReader) skipTo(start Position) error {
	for r.position.LineCount < start.LineCount {
		if _, err := r.readLine(); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
	}
	if r.position != start {
		return fmt.Errorf("%w in its first %d lines", ErrInputChanged, start.LineCount)
	}
	return nil
}
