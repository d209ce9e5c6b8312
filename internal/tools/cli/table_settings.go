package cli

import (
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// addSettingFlags adds a flag for each table setting. listChangedFields names the fields whose flags were given.
func addSettingFlags(flags *pflag.FlagSet) (settings *keelsonv1.TableSettings, listChangedFields func() []string) {
	settings = &keelsonv1.TableSettings{}
	fieldsByFlag := map[string]string{}

	fieldsByFlag["workflows-paused"] = "workflows_paused"
	flags.BoolVar(&settings.WorkflowsPaused, "workflows-paused", false, "hold timers, messages, residents and effects")
	fieldsByFlag["default-ttl"] = "default_ttl"
	addTTLFlag(flags, &settings.DefaultTtl, "default-ttl", "new items expire after this `duration`")
	fieldsByFlag["workflow-retention"] = "workflow_retention"
	addTTLFlag(flags, &settings.WorkflowRetention, "workflow-retention", "completed and cancelled workflows are deleted after this `duration`")
	fieldsByFlag["feed-retention"] = "feed_retention"
	flags.Func("feed-retention", "a subscription fails once it is this `duration` behind (default 7d)", func(text string) (err error) {
		settings.FeedRetention, err = parseTTL(text)
		return err
	})
	fieldsByFlag["history-retention"] = "history_retention"
	addHistoryRetentionFlag(flags, settings)
	fieldsByFlag["business-key-scope"] = "business_key_scope"
	flags.StringVar(&settings.BusinessKeyScope, "business-key-scope", "",
		"separate the table's business keys by this `name`; it can be set once, and changes the idempotency keys of later effects")
	fieldsByFlag["primary-zone"] = "primary_zone"
	flags.StringVar(&settings.PrimaryZone, "primary-zone", "", "keep the primaries in this `zone` while it has healthy replicas; \"\" removes the preference")
	fieldsByFlag["node-operations-per-second"] = "node_operations_per_second"
	flags.Uint32Var(&settings.NodeOperationsPerSecond, "node-operations-per-second", 0,
		"quota of requests, messages, timers and deliveries on each node; 0 removes it")
	fieldsByFlag["node-bytes-per-second"] = "node_bytes_per_second"
	flags.Var((*byteSize)(&settings.NodeBytesPerSecond), "node-bytes-per-second",
		"quota of bytes read and written on each node, such as 10MiB; 0 removes it")
	// These two are absent unless they are given, so that a new table gets its defaults.
	fieldsByFlag["split-bytes"] = "split_bytes"
	flags.Func("split-bytes", "split a partition of about this `size`; 0 turns that off (a new table has 32GiB)", func(text string) error {
		settings.SplitBytes = new(int64)
		return (*byteSize)(settings.SplitBytes).Set(text)
	})
	fieldsByFlag["split-operations-per-second"] = "split_operations_per_second"
	flags.Func("split-operations-per-second", "split a partition that serves this `rate` for 5 minutes; 0 turns that off (a new table has 5000)",
		func(text string) error {
			rate, err := strconv.ParseUint(text, 10, 32)
			settings.SplitOperationsPerSecond = new(uint32(rate))
			return err
		})

	return settings, func() (fields []string) {
		flags.Visit(func(flag *pflag.Flag) {
			if field, isSetting := fieldsByFlag[flag.Name]; isSetting {
				fields = append(fields, field)
			}
		})
		return fields
	}
}

func newTableSetCommand(connection *connectionFlags) *cobra.Command {
	command := &cobra.Command{
		Use:               "set NAME",
		Short:             "Change a table's settings, and wait until every partition has them",
		Example:           "  keelson table set shipments --workflows-paused",
		Args:              requireArguments,
		ValidArgsFunction: connection.completeNames(listTableNames),
	}
	settings, listChangedFields := addSettingFlags(command.Flags())
	wait := addWaitFlag(command)
	command.RunE = connection.withSession(func(s *commandSession, arguments []string) error {
		request := &keelsonv1.UpdateTableRequest{Table: arguments[0], Settings: settings, Fields: listChangedFields()}
		if len(request.Fields) == 0 {
			return newUsageError("no setting is given; see `keelson table set --help`")
		}
		response, err := s.updateTable(request, *wait)
		if err != nil {
			return err
		}
		return s.printResult(response, "Changed the settings of table %q", request.Table)
	})
	return command
}

// updateTable changes settings. With mustWait, it returns once no primary with the earlier ones can commit.
func (s *commandSession) updateTable(request *keelsonv1.UpdateTableRequest, mustWait bool) (*keelsonv1.UpdateTableResponse, error) {
	// The command's own wait shows its progress, and --timeout does not limit it.
	request.SkipWait = true
	response, err := invokeMethod(s, s.admin.UpdateTable, request)
	if err != nil || !mustWait {
		return response, err
	}
	expected := response.Table.GetSettings()
	response.Table, err = s.waitForTable(response.Table, "Partitions with the new settings", (*keelsonv1.TableInfo).GetPartitionsUpdating)
	if err != nil {
		return nil, err
	}
	if name := routing.FindUndoneChange(request, expected, response.Table.GetSettings()); name != "" {
		return nil, makeUndoneChangeError(response.Table.Name, name)
	}
	return response, nil
}
