package cli

import (
	"errors"
	"time"

	"github.com/prometheus/common/model"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	keelsonv1 "github.com/dilworth-freight/keelson/proto/keelson/v1"
)

// unlimitedTTL is the value of a flag for something that never expires.
const unlimitedTTL = "never"

func parseTTL(text string) (*durationpb.Duration, error) {
	ttl, err := model.ParseDuration(text)
	if err != nil || ttl <= 0 {
		return nil, errors.New("expected a positive duration such as 90d, 1h30m or 500ms")
	}
	return durationpb.New(time.Duration(ttl)), nil
}

// addTTLFlag adds a flag whose value unlimitedTTL sets target to nil.
func addTTLFlag(flags *pflag.FlagSet, target **durationpb.Duration, name, usage string) {
	flags.Func(name, usage+", such as 90d, or "+unlimitedTTL, func(text string) (err error) {
		if *target = nil; text != unlimitedTTL {
			*target, err = parseTTL(text)
		}
		return err
	})
}

// addExpiryFlags returns a function that sets the expiry of a put from the flags that it adds to command.
func addExpiryFlags(command *cobra.Command) (setExpiry func(put *keelsonv1.Put) error) {
	var ttl *durationpb.Duration
	var expireTime *timestamppb.Timestamp
	flags := command.Flags()
	addTTLFlag(flags, &ttl, "ttl", "the item expires after this `duration` instead of the table's default")
	flags.Func("expire-at", "the item expires at this `time`, such as 2030-01-31T00:00:00Z", func(text string) error {
		parsed, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return errors.New("expected an RFC 3339 time such as 2030-01-31T00:00:00Z")
		}
		expireTime = timestamppb.New(parsed)
		return nil
	})
	return func(put *keelsonv1.Put) error {
		if flags.Changed("ttl") && expireTime != nil {
			return newUsageError("--ttl and --expire-at exclude each other")
		}
		put.Ttl, put.ExpireTime, put.NeverExpires = ttl, expireTime, flags.Changed("ttl") && ttl == nil
		return nil
	}
}
