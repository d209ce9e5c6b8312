package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
)

const progressLogInterval = 5 * time.Second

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
		p.logOccasionally("%s (%d/%d)\n", description, doneCount, totalCount)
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

// showCount is showProgress for work whose total is unknown.
func (p *progress) showCount(description string, doneCount int) {
	if !isTerminal(p.writer) {
		p.logOccasionally("%s (%d)\n", description, doneCount)
		return
	}
	if p.bar == nil {
		p.bar = progressbar.NewOptions(-1, progressbar.OptionSetWriter(p.writer), progressbar.OptionShowCount(),
			progressbar.OptionSetDescription(description), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish())
	}
	_ = p.bar.Set(doneCount)
}

func (p *progress) logOccasionally(format string, arguments ...any) {
	if time.Since(p.lastLine) >= progressLogInterval {
		p.lastLine = time.Now()
		fmt.Fprintf(p.writer, format, arguments...)
	}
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
