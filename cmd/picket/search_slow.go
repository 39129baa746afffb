package main

import (
	"context"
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
	flags.BoolVar(&f.given.WithText, "slow-search-text", false, "log their users and their text too; =false ends that")
	return f
}

func (f *slowSearchFlags) areGiven() bool {
	return f.flags.Changed("slow-search") || f.flags.Changed("slow-search-text")
}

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
	if f.flags.Changed("slow-search-text") {
		slow.WithText = f.given.WithText
	}
	if slow != keys.ParseSlowSearch(stored) {
		change := operator.Swap(keys.SlowSearchKey, stored, slow.Encode())
		if keys.ParseSlowSearch(stored).WithText { // a purge's receipt must go on naming the logs
			change.Entries = append(change.Entries, &wire.RawWrite_Entry{Key: keys.LoggedTextKey, Value: []byte{1}})
		}
		if _, err := s.Write(ctx, token.Versions, change); err != nil {
			return err
		}
	}
	after := slow.After.String()
	if slow.After < 0 {
		after = never
	}
	s.Say("slow_search      %s\nslow_search_text %t", after, slow.WithText)
	return nil
}
