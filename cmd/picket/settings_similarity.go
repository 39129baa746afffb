package main

import (
	"context"
	"errors"
	"strconv"

	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// similarityFlag is that of picket settings for the cluster's min_similarity.
type similarityFlag struct {
	// record is what is to be stored, or nil if the flag was not given.
	record []byte
}

func addSimilarityFlag(flags *pflag.FlagSet) *similarityFlag {
	f := &similarityFlag{}
	const usage = "in hybrid search, a chunk with none of the words must have this `SIMILARITY`: above 0 and up to 1, or default"
	flags.Func("min-similarity", usage, func(given string) error {
		if given == "default" {
			given = "0"
		} else if similarity, err := strconv.ParseFloat(given, 32); err != nil || !(similarity > 0 && similarity <= 1) {
			return errors.New("give a number above 0 and up to 1, such as 0.8, or default")
		}
		f.record = []byte(given)
		return nil
	})
	return f
}

func (f *similarityFlag) isGiven() bool { return f.record != nil }

// apply stores what the flag changes, and says what is then in force.
func (f *similarityFlag) apply(ctx context.Context, s *operator.Session) error {
	space := s.Cluster.Config().Settings.Embedding.Space
	key := keys.MinSimilarityKey(space.String())
	found, err := s.Read(ctx, token.Permissions, &wire.GetRequest{Keys: [][]byte{key}})
	if err != nil {
		return err
	}
	stored := found.Values[string(key)]
	if f.isGiven() {
		if err := f.replace(ctx, s, key, stored); err != nil {
			return err
		}
		stored = f.record
	}
	if similarity := keys.ParseMinSimilarity(stored); similarity > 0 {
		s.Say("min_similarity   %v", similarity)
	} else {
		s.Say("min_similarity   default (%.3g)", keyword.MinSimilarity(space.Dimensions))
	}
	return nil
}

func (f *similarityFlag) replace(ctx context.Context, s *operator.Session, key, stored []byte) error {
	inForce, _, err := s.Protocols(ctx)
	if err != nil {
		return err
	}
	if inForce < wire.RulesProtocol {
		return errors.New("a gateway of the last release would ignore --min-similarity: run picket upgrade finalize first")
	}
	_, err = s.Write(ctx, token.Permissions, operator.Swap(key, stored, f.record))
	return err
}
