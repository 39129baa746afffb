package copies

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
)

// This file chooses a Stream's keepers.

const (
	keepersWanted = 2
	// preferFor is how long a better keeper is waited for, once a worse one has answered.
	preferFor = 200 * time.Millisecond
	// reviewEvery is how often the stream looks for better keepers, and how long it avoids one that has failed.
	reviewEvery = 10 * time.Second
	// fallbackReviewEvery takes its place while the keepers are nearer than they could be, since a loss of one host or zone would then
	// take both copies.
	fallbackReviewEvery = 200 * time.Millisecond
	// retryEvery paces the search for a keeper while there is none, and lookEvery that for a second.
	retryEvery, lookEvery = 50 * time.Millisecond, time.Second
)

// A keeperRank says how good a place a node is for a gateway's copy. Less is better.
type keeperRank struct {
	name string
	site cluster.Site
	// crowding is how much of the gateway's fate it shares, and place its position in rank.
	crowding cluster.Crowding
	place    int
	// slowness is that of its role.
	slowness int
}

// slowness orders the roles by how long a response would wait for them. Gateways are the busiest nodes, and the version store's
// replicas the idlest. The permission store is last, since revocations wait for its syncs.
var slowness = map[cluster.Role]int{cluster.Spare: 1, cluster.Index: 1, cluster.Gateway: 2, cluster.Permissions: 3}

func (k keeperRank) compare(other keeperRank) int {
	return cmp.Or(k.crowding.Compare(other.crowding), k.place-other.place)
}

var errNoAnswer = errors.New("no other node takes it")

// Run copies until ctx ends. It returns an error only if the gateway's own file can't be read.
func (s *Stream) Run(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	var running sync.WaitGroup
	var wanted []keeperRank
	period := reviewEvery
	for reviewed := time.Now(); ctx.Err() == nil; clock.Sleep(ctx, retryEvery) {
		if asked := s.reviewNow.Swap(false); asked || s.dropUnwanted(wanted) < keepersWanted || time.Since(reviewed) >= period {
			reviewed, wanted = time.Now(), s.choose(ctx)
			period = s.reviewPeriod(wanted)
			for _, f := range s.addFeeders(ctx, wanted) {
				running.Go(func() {
					defer f.stop()
					if err := f.run(f.feeding); errors.Is(err, errOwnDisk) {
						fail(err)
					} else if f.feeding.Err() == nil {
						s.remove(f, err)
					}
				})
			}
		}
		if s.dropUnwanted(wanted) > 0 {
			select {
			case <-s.changed:
			case <-time.After(min(lookEvery, period)):
			case <-ctx.Done():
			}
		}
	}
	fail(nil)
	running.Wait()
	if err := context.Cause(ctx); errors.Is(err, errOwnDisk) {
		return err
	}
	return nil
}

// Finish sends the rest of a closed chain, after Run has returned. If its keepers fail, it tries two others.
func (s *Stream) Finish(ctx context.Context) error {
	defer s.end()
	began := time.Now()
	for _, isFirst := range []bool{true, false} {
		if !isFirst {
			s.addFeeders(ctx, s.choose(ctx))
		}
		var sending sync.WaitGroup
		for _, f := range s.allFeeders() {
			sending.Go(func() {
				if err := f.catchUp(ctx); err != nil {
					s.remove(f, err)
				}
			})
		}
		sending.Wait()
		if last := s.confirmed.Load(); len(s.allFeeders()) > 0 && !last.at.Before(began) {
			return nil
		}
	}
	return *s.problem.Load()
}

func (s *Stream) allFeeders() []*feeder {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.feeders)
}

// ranked returns the other nodes, best first.
func (s *Stream) ranked(config *cluster.Config) (all []keeperRank) {
	home, _ := config.Node(s.gateway)
	for place, node := range rank(config, s.gateway) {
		site := config.Zones.Site(node.Host())
		crowding := cluster.CrowdingAt(site, []cluster.Site{config.Zones.Site(home.Host())}, 1)
		all = append(all, keeperRank{node.Name, site, crowding, place, slowness[node.Role]})
	}
	return all
}

// reviewPeriod returns how long the stream may be content with some keepers.
func (s *Stream) reviewPeriod(wanted []keeperRank) time.Duration {
	all := s.ranked(s.nodes.Config())
	if len(wanted) > 0 && len(all) > 0 && all[0].crowding.Compare(wanted[0].crowding) < 0 {
		return fallbackReviewEvery
	}
	return reviewEvery
}

// hasFailed reports whether a node has failed lately, and not caught up since. It needs mu.
func (s *Stream) hasFailed(k keeperRank) bool {
	f := s.feederOf(k.name)
	return time.Since(s.failed[k.name]) < reviewEvery && (f == nil || !f.follows)
}

// isAvoided needs mu. A node that has failed is soon tried again if it is farther than the lead. No response waits for that try, since
// the lead stays until the node has caught up.
func (s *Stream) isAvoided(k keeperRank) bool {
	lead := s.lead()
	isBetter := lead != nil && k.crowding.Compare(lead.crowding) < 0
	return s.hasFailed(k) && (!isBetter || time.Since(s.failed[k.name]) < fallbackReviewEvery)
}

// preferSound leaves out the nodes that have failed, where one that hasn't is as far.
func (s *Stream) preferSound(ranked []keeperRank) []keeperRank {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(ranked, func(k keeperRank) bool { return !s.hasFailed(k) })
	if i < 0 {
		return ranked
	}
	sound := ranked[i].crowding
	return slices.DeleteFunc(ranked, func(k keeperRank) bool { return s.hasFailed(k) && sound.Compare(k.crowding) <= 0 })
}

// choose returns the best keepers that answer.
func (s *Stream) choose(ctx context.Context) []keeperRank {
	config := s.nodes.Config()
	turn := max(0, slices.Index(cluster.Names(config.ByRole(cluster.Gateway)), s.gateway))
	candidates := s.ranked(config)
	s.mu.Lock()
	candidates = slices.DeleteFunc(candidates, s.isAvoided)
	best, timeout := bestPair(candidates, turn), s.patience()
	isFed := len(best) > 0 && !slices.ContainsFunc(best, func(k keeperRank) bool { return s.feederOf(k.name) == nil })
	s.mu.Unlock()
	if !isFed {
		best = bestPair(s.preferSound(s.answering(ctx, candidates, timeout)), turn)
	}
	if len(best) == 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		if len(s.failed) == 0 {
			s.problem.Store(&errNoAnswer)
		}
		clear(s.failed) // they get another chance
	}
	return best
}

// bestPair takes the first of some ranked keepers, which has room for finished segments. The other is there for speed: of the next
// farthest that share least of the first's fate, it is the quickest. Gateways take equals in turn.
func bestPair(ranked []keeperRank, turn int) []keeperRank {
	if len(ranked) <= 1 {
		return ranked
	}
	beside := func(k keeperRank) cluster.Crowding {
		return cluster.CrowdingAt(k.site, []cluster.Site{ranked[0].site}, 1)
	}
	apart := func(a, b keeperRank) int { return cmp.Or(a.crowding.Compare(b.crowding), beside(a).Compare(beside(b))) }
	if second := slices.MinFunc(ranked[1:], apart); second.crowding.Compare(ranked[0].crowding) > 0 {
		return []keeperRank{ranked[0], second} // it is nearer, so it won't lead
	}
	compare := func(a, b keeperRank) int { return cmp.Or(apart(a, b), a.slowness-b.slowness) }
	best := slices.MinFunc(ranked[1:], compare)
	equals := slices.DeleteFunc(slices.Clone(ranked[1:]), func(k keeperRank) bool { return compare(k, best) > 0 })
	return []keeperRank{ranked[0], equals[turn%len(equals)]}
}

// answering pings all the candidates at once, so that a dead machine with many nodes costs one wait.
// A keeper that is being fed counts as one that answers.
func (s *Stream) answering(ctx context.Context, candidates []keeperRank, timeout time.Duration) []keeperRank {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make([]bool, len(candidates))
	var first sync.Once
	var pings sync.WaitGroup
	for i, k := range candidates {
		pings.Go(func() {
			if answered[i] = s.nodes.Ping(ctx, k.name, timeout) == nil; answered[i] {
				first.Do(func() { time.AfterFunc(preferFor, cancel) })
			}
		})
	}
	pings.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	var found []keeperRank
	for i, k := range candidates {
		if answered[i] || s.feederOf(k.name) != nil {
			found = append(found, k)
		}
	}
	return found
}

// patience returns the timeout for a new keeper. It needs mu.
func (s *Stream) patience() time.Duration {
	timeout := sendTimeout << min(s.failures/2, 4)
	for _, f := range s.feeders {
		timeout = max(timeout, f.timeout)
	}
	return timeout
}

// feederOf needs mu.
func (s *Stream) feederOf(keeper string) *feeder {
	if i := slices.IndexFunc(s.feeders, func(f *feeder) bool { return f.name == keeper }); i >= 0 {
		return s.feeders[i]
	}
	return nil
}

// addFeeders returns the new ones, for the caller to run.
func (s *Stream) addFeeders(ctx context.Context, wanted []keeperRank) (added []*feeder) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.confirmed.Load()
	for _, keeper := range wanted {
		if f := s.feederOf(keeper.name); f != nil {
			f.crowding, f.place = keeper.crowding, keeper.place // the zones may have changed
			continue
		}
		// A chain's first keepers have nothing to catch up with, so the nearer must not count just for being quicker.
		f := &feeder{Stream: s, keeperRank: keeper, segment: last.segment, follows: last.at.IsZero()}
		f.timeout, f.nudged = s.patience(), make(chan struct{}, 1)
		f.feeding, f.stop = context.WithCancel(ctx)
		s.feeders, added = append(s.feeders, f), append(added, f)
	}
	return added
}

// dropUnwanted stops the other feeders once all that are wanted follow the chain. It returns how many of the wanted are fed.
func (s *Stream) dropUnwanted(wanted []keeperRank) (fed int) {
	s.update(func() { fed = s.dropUnwantedLocked(wanted) })
	return fed
}

func (s *Stream) dropUnwantedLocked(wanted []keeperRank) (fed int) {
	following := 0
	for _, keeper := range wanted {
		if f := s.feederOf(keeper.name); f != nil && f.follows {
			fed, following = fed+1, following+1
		} else if f != nil {
			fed++
		}
	}
	if following == 0 || following < len(wanted) {
		return fed
	}
	s.feeders = slices.DeleteFunc(s.feeders, func(f *feeder) bool {
		isWanted := slices.ContainsFunc(wanted, func(k keeperRank) bool { return k.name == f.name })
		if !isWanted {
			f.stop()
		}
		return !isWanted
	})
	s.confirm()
	return fed
}

// remove follows the failure of a feeder's call. Only the first counts.
func (s *Stream) remove(failed *feeder, cause error) {
	s.update(func() {
		i := slices.Index(s.feeders, failed)
		if i < 0 {
			return
		}
		failed.stop()
		s.feeders = slices.Delete(s.feeders, i, i+1)
		s.failed[failed.name] = time.Now()
		s.failures++
		s.problem.Store(&cause)
		s.confirm()
		s.wake()
	})
}
