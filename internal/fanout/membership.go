package fanout

import (
	"slices"

	"golang.org/x/sync/semaphore"

	"larkmoor.example/picket/internal/cluster"
)

// shard returns a shard as the configuration lists it now. It has no replicas if the configuration lacks it.
func (x *Index) shard(number int) *shard {
	x.mu.Lock()
	defer x.mu.Unlock()
	if config := x.config(); config != x.listed {
		x.relist(config)
	}
	if s := x.shards[number]; s != nil {
		return s
	}
	return newShard(number)
}

func newShard(number int) *shard {
	return &shard{number: number, large: semaphore.NewWeighted(largeWindow)}
}

// relist follows a change of the configuration. It needs x.mu.
//
// Calls name replicas by their places in a shard's list, so a list never changes: the shard is replaced, and calls
// that are under way finish with the old one. The replicas that stay keep their connections and their history.
func (x *Index) relist(config *cluster.Config) {
	shards, replicas := map[int]*shard{}, map[string]*replica{}
	for _, number := range config.Shards() {
		s := newShard(number)
		for _, node := range config.Shard(number) {
			r := x.replicas[node.Name]
			if r == nil {
				r = x.newReplica(node.Name)
			}
			r.remote.Store(x.isRemote(config, node))
			replicas[node.Name] = r
			s.replicas = append(s.replicas, r)
			if !node.Copy {
				s.voters = append(s.voters, r)
			}
		}
		shards[number] = s.succeed(x.shards[number])
	}
	for name, r := range x.replicas {
		if replicas[name] == nil {
			r.close() // its calls fail, and go to other replicas
		}
	}
	x.listed, x.shards, x.replicas = config, shards, replicas
}

// succeed returns old, which may be nil, if it has the same replicas. Otherwise s takes over what old has learnt.
func (s *shard) succeed(old *shard) *shard {
	if old == nil {
		return s
	}
	if slices.Equal(s.replicas, old.replicas) {
		return old
	}
	s.large = old.large
	s.owned.Store(old.owned.Load())
	s.freshest.Store(old.freshest.Load())
	s.slowTrip.Store(old.slowTrip.Load())
	return s
}

func (x *Index) newReplica(name string) *replica {
	r := &replica{gateway: &x.self}
	for i := range r.routes {
		r.routes[i].peer = x.dial(name)
	}
	return r
}

func (r *replica) close() {
	for i := range r.routes {
		r.routes[i].peer.Close()
	}
}
