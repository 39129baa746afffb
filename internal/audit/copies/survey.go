package copies

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	pingTimeout = 3 * time.Second
	// maxSegment is far more than a gateway puts in one file.
	maxSegment = 1 << 30
)

// ErrUnread means that a file was listed, and could not be had or understood.
var ErrUnread = errors.New("it can't be read")

// A Copy is one node's file of a segment.
type Copy struct {
	Node string
	Size int64
}

// A Survey is what every node that answered has of one gateway's trail. It implements trail.Source.
type Survey struct {
	Gateway string
	// Silent has the nodes that did not answer, and why.
	Silent map[string]error
	// Starts has the other nodes that have copies, and which start of theirs answered. Silent ones have 0.
	Starts map[string]uint64

	nodes Nodes
	// config is the one that the nodes were asked by.
	config   *cluster.Config
	ranks    map[string][]cluster.Node
	listings map[string]*wire.ListTrailResponse
	// copies has the gateway's own first.
	copies map[trail.Segment][]Copy
	// These are set by AddArchived.
	archived       ArchivedTrail
	archiveFailure error
}

// Survey asks every node about one gateway's trail.
func (n Nodes) Survey(ctx context.Context, gateway string) *Survey {
	config := n.Config()
	var names []string
	if _, current := config.Node(gateway); current {
		names = append(names, gateway)
	}
	for _, node := range rank(config, gateway) {
		names = append(names, node.Name)
	}
	listings, errs := make([]*wire.ListTrailResponse, len(names)), make([]error, len(names))
	var calls sync.WaitGroup
	for i, name := range names {
		calls.Go(func() {
			if errs[i] = n.Ping(ctx, name, pingTimeout); errs[i] == nil {
				listings[i], errs[i] = n.To(name).List(ctx, &wire.ListTrailRequest{Gateway: gateway})
			}
		})
	}
	calls.Wait()
	s := &Survey{Gateway: gateway, Silent: map[string]error{}, nodes: n, copies: map[trail.Segment][]Copy{}}
	s.config, s.ranks = config, map[string][]cluster.Node{}
	s.Starts, s.listings = map[string]uint64{}, map[string]*wire.ListTrailResponse{}
	for i, name := range names {
		if errs[i] != nil {
			s.Starts[name] = 0
			s.Silent[name] = fmt.Errorf("no answer from %s (%s)", name, refusal.Message(errs[i]))
		} else {
			s.add(name, listings[i])
		}
	}
	return s
}

func (s *Survey) add(node string, listing *wire.ListTrailResponse) {
	s.listings[node] = listing
	if node != s.Gateway && len(listing.Files) > 0 {
		s.Starts[node] = listing.Start
	}
	for i, file := range listing.Files {
		if segment, ok := trail.ParseName(file); ok && i < len(listing.Sizes) {
			s.copies[segment] = append(s.copies[segment], Copy{node, listing.Sizes[i]})
		}
	}
}

// Chains joins the segments with anchors that were read before the survey.
func (s *Survey) Chains(anchors *trail.Anchors) []*trail.Chain {
	own := s.listings[s.Gateway]
	return anchors.Chains(s.Gateway, maps.Keys(s.copies), own.GetChain(), own.GetNumber())
}

// Copies returns the copies of a segment.
func (s *Survey) Copies(of trail.Segment) []Copy { return s.copies[of] }

// Segments counts the segments.
func (s *Survey) Segments() int { return len(s.copies) }

// Unreachable implements trail.Source.
func (s *Survey) Unreachable() error { return s.Silent[s.Gateway] }

// current is false for a gateway that has been taken out of the cluster.
func (s *Survey) current() bool {
	_, ok := s.nodes.Config().Node(s.Gateway)
	return ok
}

// ReadOwn implements trail.Source.
func (s *Survey) ReadOwn(ctx context.Context, of trail.Segment) ([]byte, error) {
	if !s.current() {
		return nil, nil
	}
	return s.readFrom(ctx, s.Gateway, of)
}

// Read implements trail.Source. It reads a further copy only if that may hold more.
func (s *Survey) Read(ctx context.Context, of trail.Segment) (merged []byte, err error) {
	var failure error
	read := false
	for _, c := range s.copies[of] {
		if read {
			if shape := trail.ShapeOf(merged); !shape.Damaged && int64(shape.End) >= c.Size {
				continue
			}
		}
		data, err := s.readFrom(ctx, c.Node, of)
		switch {
		case err != nil:
			failure = err
		case read:
			merged = trail.Merge(merged, data)
		default:
			merged, read = data, true
		}
	}
	if len(s.archived[of]) > 0 && (!read || trail.ShapeOf(merged).Damaged) {
		var data []byte
		if data, failure = s.archived.Read(ctx, of); failure == nil {
			merged, read = trail.Merge(merged, data), true
		}
	}
	if !read {
		return nil, failure
	}
	if err := trail.CheckFormat(merged); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnread, err)
	}
	return merged, ctx.Err()
}

func (s *Survey) readFrom(ctx context.Context, node string, of trail.Segment) (data []byte, err error) {
	for {
		req := &wire.ReadTrailRequest{Gateway: s.Gateway, File: of.Name(), Offset: int64(len(data))}
		page, err := s.nodes.To(node).Read(ctx, req)
		if err != nil {
			return nil, fmt.Errorf("%w: %s: %s", ErrUnread, node, refusal.Message(err))
		}
		size := int(min(page.Size, maxSegment))
		data = append(slices.Grow(data, max(0, size-len(data))), page.Data...)
		if len(data) >= size || len(page.Data) == 0 {
			return data, nil
		}
	}
}
