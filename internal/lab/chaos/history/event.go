// Package history is the record of a chaos run: what clients sent, what they
// got back and which faults were in force, all timed by one clock.
package history

import (
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Time is the true time in nanoseconds since 1970.
type Time int64

var origin = time.Now()

// Now reads the true clock. It follows the monotonic clock, so that the order
// of two readings is the order in which they were taken.
func Now() Time { return Time(origin.UnixNano()).Add(time.Since(origin)) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Std returns t as a time.Time in UTC.
func (t Time) Std() time.Time { return time.Unix(0, int64(t)).UTC() }

func (t Time) String() string { return t.Std().Format("15:04:05.000000") }

// Kind says what an Event records.
type Kind string

// The calls, and then the other events.
const (
	Permissions Kind = "WritePermissions"
	Put         Kind = "PutDocuments"
	Retract     Kind = "RetractDocuments"
	SetExpiry   Kind = "SetExpiry"
	Search      Kind = "Search"
	Get         Kind = "GetDocument"
	Check       Kind = "Check"
	Explain     Kind = "Explain"
	WhoSaw      Kind = "WhoSaw"
	Fetch       Kind = "FetchDocuments"
	// Tool is a call of the MCP tool in Message. It is recorded as a search, with the passages that it gave or allowed.
	Tool Kind = "tool"
	// List is all the pages of one listing, without the rows of other runs.
	List Kind = "ListPermissions"

	// KeyUsed is a call with Key, and KeyRevoked is that key's revocation.
	KeyUsed    Kind = "key-used"
	KeyRevoked Kind = "key-revoked"
	// Command is a run of picket with the arguments in Message. Its Code is set if it failed or was killed.
	Command Kind = "command"
	// Backup is a finished backup, whose revisions are in Point.
	Backup Kind = "backup"
	// Verify is a run of picket audit verify.
	Verify Kind = "verify"
	// TrailLost says that Gateway lost its disk, or was replaced, between Start and End.
	TrailLost Kind = "trail-lost"
	// CopyLost says the same of any other node, which may have held the second copy of a trail.
	CopyLost Kind = "copy-lost"
	// WentBack says that from Start to End a store had lost acknowledged writes, and was not released.
	WentBack Kind = "went-back"
	// NewSecret is a rotation of the gateways' secret, after which the same token may be spelt differently.
	NewSecret Kind = "new-secret"
	// Restart says that the calls after it share no name and no revision with those before it.
	Restart Kind = "restart"

	// Begin opens a record and carries its Terms.
	Begin Kind = "begin"
	// Mark says that everything that started before its Start is earlier in the record.
	Mark Kind = "mark"
	// Fault names a fault in Message, as it starts.
	Fault Kind = "fault"
	// Skipped names in Message a fault whose turn came and that could not run, and why.
	Skipped Kind = "skipped"
	// Faulty lasts from a fault's start until it is undone. ShardOut stands in for it if most of a shard's voters are then struck.
	Faulty   Kind = "faulty"
	ShardOut Kind = "shard-out"
	// NoMajority and Skewed say that from Start to End, Gateway could not reach
	// a majority of a store, or had a clock uncertainty over 500 ms.
	NoMajority Kind = "no-majority"
	Skewed     Kind = "skewed"
	// Recovery is a wait for a healed cluster to catch up. Message is set if it did not.
	Recovery Kind = "recovery"
	// Crash is a node that exited although its disk was sound.
	Crash Kind = "crash"
	// Undone is a command that exited with 0, and whose work was then not there.
	Undone Kind = "undone"
	// Surprise is a refusal of a call outside the company that had no cause.
	Surprise Kind = "surprise"
	// Finish closes a record. Message is set if the run was cut short.
	Finish Kind = "finish"
)

// IsWrite reports whether the kind is a call that changes a store.
func (k Kind) IsWrite() bool { return k == Permissions || k == Put || k == Retract || k == SetExpiry }

// IsQuery reports whether the kind is a fenced read for a user.
func (k Kind) IsQuery() bool { return k == Search || k == Get || k == Check }

// NoAnswer is the Reason of a call that got no reply from its gateway.
const NoAnswer = "NO_ANSWER"

// Point is a decoded token. A write's has only its own store's revision.
type Point struct {
	Permissions, Versions uint64
	Time                  Time
}

// Outcome is how one attempt at a call ended. Code is 0 for success.
type Outcome struct {
	Gateway string       `json:",omitempty"`
	Code    connect.Code `json:",omitempty"`
	Reason  string       `json:",omitempty"`
	Message string       `json:",omitempty"`
	// Caller and ResponseID are what the audit trail must say of a query.
	Caller, ResponseID string `json:",omitempty"`
}

// Known reports whether the outcome says for certain if a write happened.
func (o Outcome) Known() bool {
	return o.Code == 0 || o.Code == connect.CodeInvalidArgument ||
		o.Code == connect.CodeFailedPrecondition || o.Code == connect.CodeNotFound
}

// Probe marks a search for the first chunk of a version that a write,
// acknowledged at Acked, made visible. It is repeated until it finds the chunk,
// or until a complete answer lacks it after 30 seconds.
type Probe struct {
	Document string
	Version  uint64
	Acked    Time
}

// Shown names a chunk that a search returned.
type Shown struct {
	Document string
	Version  uint64
	Chunk    uint32
}

// Terms are what a run must reach, and what its checker may assume.
type Terms struct {
	Seed                   uint64
	MinSearches, MinWrites int64
	// ClockSlack is how far a sound clock in the cluster may be from the true one.
	ClockSlack time.Duration
	// HistoryKeep is how long the cluster keeps its history and its trails.
	HistoryKeep time.Duration
	// Faults names the kinds that the run may inject.
	Faults []string
	// OutsideFaults says that the cluster is not the run's own, so that it may have faults which the record lacks.
	OutsideFaults bool
	// Upgrades says that the cluster starts on an earlier release.
	Upgrades bool `json:",omitempty"`
}

// Event is one entry of a record. For a call, Start is before its first
// attempt was sent and End is after its last reply arrived.
type Event struct {
	Kind       Kind
	Start, End Time
	Outcome
	// Retried holds a write's earlier attempts, whose outcomes were unknown.
	Retried []Outcome `json:",omitempty"`
	// Request and Response are the call's protobuf messages.
	Request, Response []byte `json:",omitempty"`
	// Point is the response's token, and Presented the request's.
	Point     Point   `json:",omitzero"`
	Presented []Point `json:",omitempty"`
	// Replay marks a write that reuses the request id of another.
	Replay bool `json:",omitempty"`
	// ReadBack marks the calls that read everything back after the last fault.
	ReadBack bool   `json:",omitempty"`
	Probe    *Probe `json:",omitempty"`
	Terms    *Terms `json:",omitempty"`
	// Earlier has the results of the pages that a search continues.
	Earlier []Shown `json:",omitempty"`

	Key          *Key          `json:",omitempty"`
	Verification *Verification `json:",omitempty"`
	Cases        []Case        `json:",omitempty"`
	Filing       *Filing       `json:",omitempty"`
	// Restored is set on calls to a cluster that a backup was loaded into.
	Restored *Restored `json:",omitempty"`
}

// Messages decodes a call's request and response. Other events have neither.
func (e *Event) Messages() (request, response proto.Message, err error) {
	var req, resp proto.Message
	switch e.Kind {
	case Permissions:
		req, resp = &picketv1.WritePermissionsRequest{}, &picketv1.WritePermissionsResponse{}
	case Put:
		req, resp = &picketv1.PutDocumentsRequest{}, &picketv1.PutDocumentsResponse{}
	case Retract:
		req, resp = &picketv1.RetractDocumentsRequest{}, &picketv1.RetractDocumentsResponse{}
	case SetExpiry:
		req, resp = &picketv1.SetExpiryRequest{}, &picketv1.SetExpiryResponse{}
	case Search, Tool:
		req, resp = &picketv1.SearchRequest{}, &picketv1.SearchResponse{}
	case Get:
		req, resp = &picketv1.GetDocumentRequest{}, &picketv1.GetDocumentResponse{}
	case Check:
		req, resp = &picketv1.CheckRequest{}, &picketv1.CheckResponse{}
	case Explain:
		req, resp = &picketv1.ExplainRequest{}, &picketv1.ExplainResponse{}
	case WhoSaw:
		req, resp = &picketv1.WhoSawRequest{}, &picketv1.WhoSawResponse{}
	case Fetch:
		req, resp = &picketv1.FetchDocumentsRequest{}, &picketv1.FetchDocumentsResponse{}
	case List:
		req, resp = &picketv1.ListPermissionsRequest{}, &picketv1.ListPermissionsResponse{}
	default:
		return nil, nil, nil
	}
	if err := unmarshal(e.Request, req); err != nil {
		return nil, nil, err
	}
	return req, resp, unmarshal(e.Response, resp)
}

// unmarshal uses the generated decoder, which is faster, where there is one.
func unmarshal(data []byte, into proto.Message) error {
	if fast, ok := into.(interface{ UnmarshalVT([]byte) error }); ok {
		return fast.UnmarshalVT(data)
	}
	return proto.Unmarshal(data, into)
}
