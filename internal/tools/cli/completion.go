package cli

import (
	"time"

	"github.com/spf13/cobra"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

const completionTimeout = time.Second

// registerChoices completes a flag with fixed values.
func registerChoices(command *cobra.Command, flagName string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}

// completeNames completes with names from the cluster, or with nothing if it does not answer.
func (c *connectionFlags) completeNames(listNames func(*commandSession) []string) cobra.CompletionFunc {
	return func(command *cobra.Command, _ []string, _ string) ([]string, cobra.ShellCompDirective) {
		var names []string
		if applyEnvironment(command.Flags()) == nil {
			c.timeout = completionTimeout
			_ = c.withSession(func(s *commandSession, _ []string) error {
				names = listNames(s)
				return nil
			})(command, nil)
		}
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

func listTableNames(s *commandSession) (names []string) {
	response, _ := invokeMethod(s, s.admin.ListTables, &keelsonv1.ListTablesRequest{})
	for _, table := range response.GetTables() {
		names = append(names, table.Name)
	}
	return names
}

func listNodeNames(s *commandSession) (names []string) {
	response, _ := invokeMethod(s, s.admin.ListNodes, &keelsonv1.ListNodesRequest{})
	for _, node := range response.GetNodes() {
		names = append(names, node.Name)
	}
	return names
}
