package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// slowSearchFlags are those of picket settings for the log of slow searches.
type slowSearchFlags struct {
	flags *pflag.FlagSet
	given keys.SlowSearch
}

func addSlowSearchFlags(flags *pflag.FlagSet) *slowSearchFlags {
	f := &slowSearchFlags{flags: flags}
	usage := fmt.Sprintf("log the searches that take this `TIME` or longer, or %s (a new cluster has %v)", never, keys.DefaultSlowSearch)
	flags.Func("slow-search", usage, func(given string) (err error) {
		if given == never {
			f.given.After = -1
		} else if f.given.After, err = time.ParseDuration(given); err != nil || f.given.After < 0 {
			return fmt.Errorf("give a time, such as 250ms, or %s", never)
		}
		return nil
	})
	flags.BoolFunc("slow-search-text", "", func(string) error {
		return errors.New("no search's text is logged any more, since no purge can reach a log: " +
			"leave the flag out, and look an entry's response id up in the audit trail")
	})
	_ = flags.MarkHidden("slow-search-text") // it has just been defined
	return f
}

func (f *slowSearchFlags) areGiven() bool { return f.flags.Changed("slow-search") }

// apply stores what the flags change, and says what is then in force.
func (f *slowSearchFlags) apply(ctx context.Context, s *operator.Session) error {
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.SlowSearchKey}})
	if err != nil {
		return err
	}
	stored := found.Values[string(keys.SlowSearchKey)]
	slow := keys.ParseSlowSearch(stored)
	if f.flags.Changed("slow-search") {
		slow.After = f.given.After
	}
	if slow != keys.ParseSlowSearch(stored) {
		if _, err := s.Write(ctx, token.Versions, operator.Swap(keys.SlowSearchKey, stored, slow.Encode())); err != nil {
			return err
		}
	}
	after := slow.After.String()
	if slow.After < 0 {
		after = never
	}
	s.Say("slow_search      %s", after)
	return nil
}
