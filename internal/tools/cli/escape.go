package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"
)

// escapeText replaces control characters, bidirectional overrides and invalid UTF-8 with Go escape sequences, so that
// stored text can neither drive a terminal nor break a table row.
func escapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && (character != utf8.RuneError || size > 1) {
			escaped.WriteString(text[:size])
		} else {
			escaped.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return escaped.String()
}

// escapeLines is escapeText for text whose line feeds are kept.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		lines[index] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

// jsonEscaper escapes DEL, C1 controls and bidirectional overrides in whole JSON values. Terminals interpret them, but
// JSON encoders escape only C0 controls.
type jsonEscaper struct{ writer io.Writer }

func (e jsonEscaper) Write(encoded []byte) (int, error) {
	escaped := make([]byte, 0, len(encoded))
	for _, character := range string(encoded) {
		if character >= 0x7f && character <= 0xffff && !strconv.IsGraphic(character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	if _, err := e.writer.Write(escaped); err != nil {
		return 0, err
	}
	return len(encoded), nil
}
