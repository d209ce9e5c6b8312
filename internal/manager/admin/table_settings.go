package admin

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dilworth-freight/keelson/internal/base/id"
	"github.com/dilworth-freight/keelson/internal/base/limits"
	"github.com/dilworth-freight/keelson/internal/cluster/routing"
	"github.com/dilworth-freight/keelson/internal/dataplane/partition"
	"github.com/dilworth-freight/keelson/internal/manager/split"
	"github.com/dilworth-freight/keelson/internal/manager/view"
	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
	wire "github.com/dilworth-freight/keelson/proto/keelson/wire/v1"
)

// A table's settings are part of each configuration. A primary therefore has them before it serves, they are constant
// during its term, and a manager rebuild recovers them. A change reconfigures each partition with the same primary.

// minNodeBytesPerSecond lets a table pay for the largest page in about a minute.
const minNodeBytesPerSecond = 64 << 10

func (th *TableHandler) handleUpdateTable(call *Call, request *keelsonv1.UpdateTableRequest) {
	t := call.requireCurrentTable(request.Table)
	if t == nil || !call.requireTableID(t, request.TableId) {
		return
	}
	settings := &keelsonv1.TableSettings{}
	proto.Merge(settings, t.Info.Settings)
	source, target := request.Settings.ProtoReflect(), settings.ProtoReflect()
	for _, name := range request.Fields {
		field := target.Descriptor().Fields().ByName(protoreflect.Name(name))
		switch {
		case field == nil:
			call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT,
				"fields has %.80q, which is no field of TableSettings", name)
			return
		case name == "restoring" || name == "origin":
			call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "fields has %q, which only a restore sets", name)
			return
		case name == "subscriptions":
			call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "fields has %q; use add_subscription or remove_subscription", name)
			return
		case name == "business_key_scope" && settings.BusinessKeyScope != "" &&
			settings.BusinessKeyScope != request.Settings.GetBusinessKeyScope():
			call.respondWithError(wire.Code_CODE_FAILED_PRECONDITION,
				"the table has the business_key_scope %q, which cannot change", settings.BusinessKeyScope)
			return
		case source.Has(field):
			target.Set(field, source.Get(field))
		default:
			target.Clear(field)
		}
	}
	switch {
	case !call.changeSubscriptions(settings, request, th.tables.MakeRevision()):
	case len(request.Fields) == 0 && request.AddSubscription+request.RemoveSubscription == "":
		call.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "fields is empty; it must name each setting to change")
	case proto.Equal(settings, view.GetSettings(t.Info)):
		call.respondWithResult(&keelsonv1.UpdateTableResponse{Table: t.DescribeTable()})
	case call.acceptSettings(settings) && call.acceptSettingsVersion(selectChangedSettings(settings, view.GetSettings(t.Info))) &&
		(settings.PrimaryZone == t.GetPrimaryZone() || call.acceptZone(settings.PrimaryZone)):
		info := proto.CloneOf(t.Info)
		info.Settings = settings
		info.Revision = th.tables.MakeRevision()
		info.SettingsRevision = info.Revision
		th.tables.ReplaceTableInfo(t, info)
		th.term.Options.Logger.Info("table settings changed", "table", info.Name, "settings", settings.String())
		call.respondWithResult(&keelsonv1.UpdateTableResponse{Table: t.DescribeTable()})
	}
}

// changeSubscriptions applies request to settings, or responds with the reason why it cannot. A new subscription gets
// subscriptionID.
func (c *Call) changeSubscriptions(settings *keelsonv1.TableSettings, request *keelsonv1.UpdateTableRequest, subscriptionID uint64) bool {
	added, removed := request.AddSubscription, request.RemoveSubscription
	settings.Subscriptions = slices.DeleteFunc(settings.Subscriptions, func(s *keelsonv1.Subscription) bool { return s.Name == removed })
	switch {
	case added == "":
		return true
	case added == removed:
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "add_subscription and remove_subscription are both %.80q", added)
	case !tableNamePattern.MatchString(added):
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT,
			"subscription name %.80q must have 1 to 64 letters, digits, '_', '.' or '-', and start with a letter or digit", added)
	case routing.FindSubscription(settings, added) != nil:
		return true
	case settings.Restoring:
		c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "the table's restore is not complete")
	case len(settings.Subscriptions) >= limits.MaxSubscriptions:
		c.respondWithError(wire.Code_CODE_RESOURCE_EXHAUSTED, "the table has reached its limit of %d subscriptions", limits.MaxSubscriptions)
	default:
		settings.Subscriptions = append(settings.Subscriptions, &keelsonv1.Subscription{Name: added, Id: subscriptionID})
		return true
	}
	return false
}

// acceptZone reports whether zone is empty or has a node. Otherwise it responds with the reason. A new table is exempt,
// because a restore brings the setting from another cluster.
func (c *Call) acceptZone(zone string) bool {
	if zone == "" || slices.ContainsFunc(c.calls.nodes.All, func(n *view.Node) bool { return n.Zone == zone && n.IsRegistered() }) {
		return true
	}
	c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "primary_zone is %.80q, but no node runs with that --zone", zone)
	return false
}

// requireCurrentTable is requireTable for a change. Early in a rebuild, the manager may know only an outdated revision,
// which the change would make the newest.
func (c *Call) requireCurrentTable(name string) *view.Table {
	if c.calls.term.IsRebuildStarting() {
		c.respondWithError(wire.Code_CODE_UNAVAILABLE, "the manager is recovering the tables' settings from the nodes")
		return nil
	}
	return c.requireTable(name)
}

// makeInitialSettings returns the settings of a new table. A restored table keeps its original's business keys, and the
// default table those of earlier releases.
func makeInitialSettings(request *keelsonv1.CreateTableRequest) *keelsonv1.TableSettings {
	if request.Name == routing.DefaultTableName || request.Settings.GetOrigin() != nil {
		return request.Settings
	}
	settings := &keelsonv1.TableSettings{BusinessKeyScope: request.Name}
	proto.Merge(settings, request.Settings)
	return settings
}

// validateSettingsSize bounds the copy that every configuration of every partition has. The fields that a restore, a pause
// and a subscription add have limits of their own, so that every table can get them.
func validateSettingsSize(settings *keelsonv1.TableSettings) error {
	const maxSettingsBytes = 1 << 10
	counted := &keelsonv1.TableSettings{}
	proto.Merge(counted, settings)
	counted.Origin, counted.Restoring, counted.WorkflowsPaused, counted.Subscriptions = nil, false, false, nil
	if size := proto.Size(counted); size > maxSettingsBytes {
		return fmt.Errorf("settings has %d bytes; the limit is %d bytes", size, maxSettingsBytes)
	}
	if size := proto.Size(settings.GetOrigin()); size > maxSettingsBytes {
		return fmt.Errorf("settings.origin has %d bytes; the limit is %d bytes", size, maxSettingsBytes)
	}
	return nil
}

// acceptSettings reports whether a table may have settings, which may be nil. Otherwise it responds with the reason.
func (c *Call) acceptSettings(settings *keelsonv1.TableSettings) bool {
	if err := validateSettingsSize(settings); err != nil {
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return false
	}
	if rate := settings.GetNodeBytesPerSecond(); rate != 0 && rate < minNodeBytesPerSecond {
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT,
			"node_bytes_per_second is %d; it must be 0 or at least %d", rate, minNodeBytesPerSecond)
		return false
	}
	if epoch := settings.GetOrigin().GetVersionEpoch(); epoch >= partition.VersionEpochLimit {
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT,
			"origin.version_epoch is %d; it must be below %d", epoch, partition.VersionEpochLimit)
		return false
	}
	if err := errors.Join(
		limits.ValidateTTL("default_ttl", settings.GetDefaultTtl()),
		limits.ValidateTTL("workflow_retention", settings.GetWorkflowRetention()),
		split.ValidateThresholds(settings),
		limits.ValidateTTL("feed_retention", settings.GetFeedRetention()),
	); err != nil {
		c.respondWithError(wire.Code_CODE_INVALID_ARGUMENT, "%v", err)
		return false
	}
	return c.acceptHistoryRetention(settings.GetHistoryRetention())
}

// selectChangedSettings returns the fields of settings that differ from previous. A manager of release 0.4.0 may have stored
// settings of a later version, which must prevent no other change.
func selectChangedSettings(settings, previous *keelsonv1.TableSettings) *keelsonv1.TableSettings {
	changed := &keelsonv1.TableSettings{}
	for field, value := range settings.ProtoReflect().Range {
		if !previous.ProtoReflect().Has(field) || !value.Equal(previous.ProtoReflect().Get(field)) {
			changed.ProtoReflect().Set(field, value)
		}
	}
	return changed
}

// acceptSettingsVersion reports whether the cluster version permits settings, which may be nil. Otherwise it responds with the reason.
func (c *Call) acceptSettingsVersion(settings *keelsonv1.TableSettings) bool {
	const format = "%s needs cluster version 5, but the cluster has version %d; run `keelson cluster finalize-upgrade`"
	switch version := c.calls.term.State.GetClusterVersion(); {
	case version >= id.ClusterVersion5 || settings == nil:
		return true
	case settings.PrimaryZone != "":
		c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, format, "primary_zone", version)
	case settings.SplitBytes != nil || settings.SplitOperationsPerSecond != nil:
		c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, "%s", split.DescribeOldVersion(version))
	case len(settings.Subscriptions) > 0 || settings.FeedRetention != nil:
		c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, format, "the change feed", version)
	case settings.HistoryRetention != nil:
		c.respondWithError(wire.Code_CODE_FAILED_PRECONDITION, format, "history_retention", version)
	default:
		return true
	}
	return false
}
