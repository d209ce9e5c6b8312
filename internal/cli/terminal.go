package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"
)

const progressLogInterval = 5 * time.Second

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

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

// requireConfirmation adds --yes to command, and returns a function that fails unless the user accepts consequence.
func requireConfirmation(command *cobra.Command) func(consequence string) error {
	yes := command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
	return func(consequence string) error {
		if *yes {
			return nil
		}
		if !isTerminal(command.InOrStdin()) {
			return newUsageError("%s\nStandard input is not a terminal: pass --yes to confirm", consequence)
		}
		fmt.Fprintf(command.ErrOrStderr(), "%s\nContinue? [y/N] ", escapeLines(consequence))
		answers := make(chan string, 1)
		go func() {
			// A read error leaves an answer that is not "yes".
			answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
			answers <- strings.ToLower(strings.TrimSpace(answer))
		}()
		select {
		case answer := <-answers:
			if answer == "y" || answer == "yes" {
				return nil
			}
		case <-command.Context().Done():
		}
		return errors.New("not confirmed; nothing was changed")
	}
}

// progress shows the state of long work on standard error: a bar on a terminal, else an occasional line.
type progress struct {
	writer   io.Writer
	bar      *progressbar.ProgressBar
	lastLine time.Time
}

func newProgress(command *cobra.Command) *progress {
	return &progress{writer: command.ErrOrStderr(), lastLine: time.Now()}
}

func (p *progress) showProgress(description string, doneCount, totalCount int) {
	description = escapeText(description)
	if !isTerminal(p.writer) {
		if time.Since(p.lastLine) >= progressLogInterval {
			p.lastLine = time.Now()
			fmt.Fprintf(p.writer, "%s (%d/%d)\n", description, doneCount, totalCount)
		}
		return
	}
	if p.bar == nil {
		p.bar = progressbar.NewOptions(max(totalCount, 1), progressbar.OptionSetWriter(p.writer), progressbar.OptionShowCount(),
			progressbar.OptionSetWidth(20), progressbar.OptionClearOnFinish())
	}
	p.bar.ChangeMax(max(totalCount, 1))
	p.bar.Describe(description)
	// A failed write to the terminal does not affect the work.
	_ = p.bar.Set(min(max(doneCount, 0), totalCount))
}

func (p *progress) finishDisplay() {
	if p.bar != nil {
		_ = p.bar.Finish()
	}
}

// printNotice prints a line that stays above the bar.
func (p *progress) printNotice(text string) {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
	fmt.Fprintln(p.writer, escapeText(text))
}
