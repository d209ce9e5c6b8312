package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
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
