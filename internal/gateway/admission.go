package gateway

import (
	"context"
	"runtime"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/gateway/admission"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/validate"
)

const maxRequest = validate.MaxRequestBytes

// readTimeout is how long a read may wait for its turn.
const readTimeout = 2 * time.Second

// Work is counted in plain searches. These say how much of other work costs about as much as one.
const (
	resultsPerCost      = 20
	contentBytesPerCost = 64 << 10
	changeBytesPerCost  = 4 << 10
	// commandBytesPerCost is for the store's time, which a write that isn't bulk takes from revocations.
	commandBytesPerCost = 128
	reportCost          = 8
	// decodedPerPlanned is how many bytes are decoded or sealed in the time that one is compared with retracted text.
	decodedPerPlanned = 16
	// largeRead is the cost above which a read takes its turn among the large ones.
	largeRead = 10
	// usersShare is the most that one user's searches may cost at a time, by one credential. So many plain ones keep
	// a gateway busy, so a program that always asks as one user loses little.
	usersShare = 64
)

// lanes share nothing, so no flood of one kind holds up a revocation, or the revoking of the flood's key.
type lanes struct {
	reads, large, documents, reports, puts, changes, bulk, queries, control *admission.Lane
	// users is the lane that a search goes through first. It is not regulated.
	users *admission.Lane
	// marking is for the gateway's own work on retracted text, which only takes turns on the processors.
	marking *admission.Lane
}

func newLanes() *lanes {
	const unbounded = 1 << 29
	// Past readCost, searches would keep the fence's replies off the processors,
	// and overload would pass for a lost majority.
	readCost := max(1024, 400*runtime.GOMAXPROCS(0))
	// A large search computes for long, so the same happens with more than about one for each processor.
	largeCost := readCost / 8
	processors := admission.NewProcessors(runtime.GOMAXPROCS(0))
	return &lanes{
		marking: admission.NewLane(admission.Limits{Name: "markings of retracted text", Open: unbounded, Processors: processors}),
		// One user can't hold more than half of the open reads.
		users: admission.NewLane(admission.Limits{
			Name: "searches for this user", Open: 4096, Busy: unbounded, Cost: unbounded, Share: usersShare, Timeout: readTimeout,
		}),
		reads: admission.NewLane(admission.Limits{
			Name: "reads", Open: 8192, Bytes: 2 * maxRequest, Processors: processors,
			Busy: 512, Cost: readCost, Share: readCost, Least: 2, Headroom: 5, Timeout: readTimeout, Backlog: 256,
		}),
		large: admission.NewLane(admission.Limits{
			Name: "large reads", Open: 8192,
			Busy: 512, Cost: largeCost, Share: largeCost, Least: 4, Timeout: readTimeout, Backlog: 256,
		}),
		// A search must not wait for its caller's downloads, each of which may take as long as a hundred searches.
		documents: admission.NewLane(admission.Limits{
			Name: "reads of large documents", Open: 8192,
			Busy: 512, Cost: readCost, Share: readCost, Least: 4, Timeout: readTimeout, Backlog: 256,
		}),
		reports: admission.NewLane(admission.Limits{
			Name: "listings and audit calls", Open: 512, Bytes: 2 * maxRequest, Processors: processors,
			Busy: 512, Cost: unbounded, Share: 8 * reportCost, Least: 2, Timeout: time.Minute,
		}),
		puts: admission.NewLane(admission.Limits{
			Name: "puts", Open: 512, Bytes: 4 * maxRequest, Processors: processors,
			Busy: 512, Cost: unbounded, Share: 4096, Least: 4, Headroom: 4, Timeout: time.Minute,
		}),
		changes: admission.NewLane(admission.Limits{
			Name: "permission changes and retractions", Open: 2048, Bytes: 2 * maxRequest, Processors: processors,
			Busy: 2048, Cost: unbounded, Share: 1024, Least: 6, Headroom: 4, Timeout: writePatience,
		}),
		bulk: admission.NewLane(admission.Limits{
			Name: "large writes of permissions", Open: 2048, Bytes: maxRequest,
			Busy: 2048, Cost: unbounded, Share: 1024, Least: 4, Timeout: time.Minute,
		}),
		queries: admission.NewLane(admission.Limits{
			Name: "calls about tokens and status", Open: 512, Bytes: maxRequest,
			Busy: 512, Cost: unbounded, Share: 512, Timeout: writePatience,
		}),
		control: admission.NewLane(admission.Limits{
			Name: "calls about keys", Open: 512, Bytes: maxRequest,
			Busy: 512, Cost: unbounded, Share: 512, Timeout: writePatience,
		}),
	}
}

func (l *lanes) of(procedure string) *admission.Lane {
	switch calls.Of(procedure).Lane {
	case calls.Reads:
		return l.reads
	case calls.Puts:
		return l.puts
	case calls.Changes:
		return l.changes
	case calls.Queries:
		return l.queries
	case calls.Control:
		return l.control
	default:
		return l.reports
	}
}

func (l *lanes) regulate(ctx context.Context) {
	admission.Regulate(ctx, l.reads, l.large, l.documents, l.reports, l.puts, l.changes, l.bulk)
}

// beginSearch returns once a search of some cost may work.
func (l *lanes) beginSearch(ctx context.Context, user string, cost int) error {
	ticket := ticketOf(ctx)
	ticket.MarkSearch()
	if err := ticket.AwaitUser(ctx, l.users, user, cost); err != nil {
		return err
	}
	if cost > largeRead {
		return ticket.BeginIn(ctx, l.large, cost)
	}
	return ticket.Begin(ctx, cost)
}

// beginFetch returns once a read may fetch a document of so many bytes.
func (l *lanes) beginFetch(ctx context.Context, bytes int) error {
	if cost := bytes / contentBytesPerCost; cost > 1 {
		return ticketOf(ctx).BeginIn(ctx, l.documents, cost)
	}
	return nil
}

// takeTurns begins the work of a request that has arrived whole.
// Reads and commands begin their own, once they know its cost.
func (l *lanes) takeTurns(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (_ connect.AnyResponse, err error) {
		ticket := ticketOf(ctx)
		switch l.of(req.Spec().Procedure) {
		case l.reports:
			err = ticket.Begin(ctx, reportCost)
		case l.puts:
			err = ticket.Begin(ctx, 1+ticket.Bytes()/contentBytesPerCost)
		case l.changes:
			if size := ticket.Bytes(); size > admission.SmallRequest {
				err = ticket.BeginIn(ctx, l.bulk, size/changeBytesPerCost)
			}
		}
		if err != nil {
			return nil, err
		}
		defer ticket.End() // before the answer is sent, which takes as long as the client likes
		return next(ctx, req)
	}
}

// decodeInTurn runs the decoding of a request's body. Reads, and writes that may be one revocation, never wait for it.
func decodeInTurn(ctx context.Context, procedure string, decode func(context.Context) error) error {
	lane, size := calls.Of(procedure).Lane, requestBytes(ctx)
	if lane == calls.Puts && size > uncounted || lane != calls.Reads && size > admission.SmallRequest {
		return admission.Compute(ctx, size/decodedPerPlanned, decode)
	}
	return decode(ctx)
}

type ticketKey = admission.TicketKey

// ticketOf returns nil outside of a request.
func ticketOf(ctx context.Context) *admission.Ticket {
	ticket, _ := ctx.Value(ticketKey{}).(*admission.Ticket)
	return ticket
}

// requestBytes returns 0 outside of a request.
func requestBytes(ctx context.Context) int {
	if ticket := ticketOf(ctx); ticket != nil {
		return ticket.Bytes()
	}
	return 0
}

// charge counts content on its way out, if it is for a request.
func charge(ctx context.Context, bytes int) error {
	if ticket := ticketOf(ctx); ticket != nil {
		return ticket.Charge(bytes)
	}
	return nil
}
