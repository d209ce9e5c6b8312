package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dilworth-freight/keelson/internal/base/wait"
)

// The poll interval doubles, so that short work returns soon and long work puts little load on the manager.
const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

const maxShownBlockerCount = 20

// waitState is one observation of long work.
type waitState struct {
	done                  bool
	description           string
	doneCount, totalCount int
	// blockers say why the work cannot proceed.
	blockers []string
	// interruption says what becomes of the work without the command. By default the cluster continues it.
	interruption string
	// isLongPoll is true if the check itself waits, and the work proceeds only meanwhile.
	isLongPoll bool
}

// addWaitFlag adds --wait, which is true by default.
func addWaitFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("wait", true, "wait for completion; --wait=false only starts the work")
}

// waitUntil polls check until it is done or fails. It shows the progress, and each blocker once.
func (s *commandSession) waitUntil(check func() (waitState, error)) error {
	progress := newProgress(s.command)
	defer progress.finishDisplay()
	shownBlockers := map[string]bool{}
	for interval := minPollInterval; ; interval = min(2*interval, maxPollInterval) {
		state, err := check()
		if err != nil || state.done {
			return err
		}
		for _, blocker := range state.blockers {
			if !shownBlockers[blocker] && len(shownBlockers) < maxShownBlockerCount {
				shownBlockers[blocker] = true
				progress.printNotice("Waiting: " + blocker)
			}
		}
		progress.showProgress(state.description, state.doneCount, state.totalCount)
		if state.isLongPoll {
			interval = minPollInterval
		}
		if !wait.Sleep(s.command.Context(), interval) {
			return fmt.Errorf("interrupted at %q (%d/%d); %s", state.description, state.doneCount, state.totalCount,
				cmp.Or(state.interruption, "the cluster continues the work"))
		}
	}
}
