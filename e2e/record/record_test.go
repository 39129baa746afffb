package record

import (
	"sync"
	"time"

	pb "larkmoor.example/picket/gen/picket/v1"
)

// The stores, as indexes.
const (
	permissions = iota
	versions
)

// A span is when a call was under way, by the test's own clock.
type span struct{ start, end time.Time }

// A point is a decoded token.
type point struct {
	revision [2]uint64
	time     time.Time
}

// A write was acknowledged. Its span covers all its attempts.
type write struct {
	span
	store   int
	token   string
	changes []*pb.PermissionChange
	changed []bool
	put     []*pb.Document
	numbers []uint64
	retract *pb.Retraction
	expiry  *pb.SetExpiryRequest
}

// A read was answered. A GetDocument's chunks are recorded as results.
type read struct {
	span
	gateway, caller, user, id string
	search                    *pb.SearchRequest // nil for GetDocument
	document                  string
	notFound, partial         bool
	snapshot                  string
	results                   []*pb.Result
}

type explanation struct {
	span
	request *pb.ExplainRequest
	answer  *pb.ExplainResponse
}

type whoSaw struct {
	span
	document string
	answer   *pb.WhoSawResponse
}

// A key is a named key. Its revoked span is zero while it lives.
type key struct {
	name, scope, secret string
	revoked             span
}

// A use is one call with a named key.
type use struct {
	span
	key     *key
	call    string
	outcome outcome
	mark    string // the user that a WritePermissions adds to group:marks
}

type outcome int

const (
	unknown outcome = iota
	served
	unauthenticated
	denied
)

// An outage is a time in which a gateway, or every one, must refuse reads.
type outage struct {
	span
	gateway, why string
}

type backup struct {
	span
	dir string
	at  point
}

// A verification is the output of picket audit verify --json.
type verification struct {
	Passed    bool
	Responses int
	Findings  []struct{ Kind, Where, Message string }
}

// A record is all that was seen. The mutex guards it until the load has stopped.
type record struct {
	mu            sync.Mutex
	writes        []write
	reads         []read
	explanations  []explanation
	whoSaws       []whoSaw
	keys          []*key
	uses          []use
	outages       []outage
	backups       []backup
	verifications []verification
	surprises     []string // errors that the docs don't allow
	counts        map[string]int
	latest        [2]string // a recent write's token, for each store

	// These are read after the last fault.
	points map[string]point
	listed map[string]uint32
	final  verification
}

func (r *record) add(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

func (r *record) count(what string) { r.add(func() { r.counts[what]++ }) }
