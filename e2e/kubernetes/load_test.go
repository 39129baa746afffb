//go:build kubernetes

package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/rig"
)

// A load grants Ben the memo and revokes it, over and over, and searches after each. Ana may always read the memo.
type load struct {
	*client.Client
	rounds  atomic.Int64
	slowest time.Duration
	ctx     context.Context
}

func (s *site) dial() *load {
	config, err := client.ConfigFromDir(s.prod)
	require.NoError(s.t, err)
	config.RetryFor = rig.Patience
	c, err := client.New(config)
	require.NoError(s.t, err)
	s.t.Cleanup(c.Close)
	return &load{Client: c, ctx: s.t.Context()}
}

// underLoad fails if any answer is wrong or partial while the action runs.
func (s *site) underLoad(action func(*load)) {
	l := s.dial()
	going, stop := context.WithCancel(l.ctx)
	stopped := make(chan struct{})
	defer func() {
		stop()
		<-stopped
		s.t.Logf("%d rounds, with a slowest search of %v", l.rounds.Load(), l.slowest)
	}()
	go func() {
		defer close(stopped)
		for clock.Sleep(going, 10*time.Millisecond) {
			assert.NoError(s.t, l.round())
		}
	}()
	action(l)
}

func (l *load) round() error {
	defer l.rounds.Add(1)
	grant := &pb.Relationship{Object: "doc:memo", Relation: "viewer", Subject: "user:ben"}
	granted, err := l.permit(&pb.PermissionChange{Change: &pb.PermissionChange_Add{Add: grant}})
	if err = errors.Join(err, l.expect("ben", []string{"memo"}, granted.GetToken())); err != nil {
		return err
	}
	_, err = l.permit(&pb.PermissionChange{Change: &pb.PermissionChange_Remove{Remove: grant}})
	return errors.Join(err, l.checkRevoked())
}

// checkRevoked passes no token, since a revocation needs none.
func (l *load) checkRevoked() error {
	return errors.Join(l.expect("ben", nil), l.expect("ana", []string{"memo"}))
}

// awaitRound returns once a round has begun and ended.
func (l *load) awaitRound() {
	for goal := l.rounds.Load() + 2; l.rounds.Load() < goal && clock.Sleep(l.ctx, 10*time.Millisecond); {
	}
}

func (l *load) permit(change *pb.PermissionChange) (*pb.WritePermissionsResponse, error) {
	return l.WritePermissions(l.ctx, &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{change}})
}

func (l *load) expect(user string, documents []string, tokens ...string) error {
	began := time.Now()
	found, err := l.Search(l.ctx, &pb.SearchRequest{User: user, Text: "flood", AtLeast: tokens, WaitForIndex: len(tokens) > 0})
	l.slowest = max(l.slowest, time.Since(began))
	var got []string
	for _, result := range found.GetResults() {
		got = append(got, result.GetDocumentId())
	}
	if err == nil && (found.GetPartial() || !slices.Equal(got, documents)) {
		err = fmt.Errorf("%s should get %q, whole, and got %v", user, documents, found)
	}
	return err
}
