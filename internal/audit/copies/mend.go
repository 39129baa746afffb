package copies

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// Lacking returns the nodes that should have a segment and have none of it: the gateway, and one other node. That
// is as far from the gateway as any that answers. For a former gateway, the first copy takes its place.
func (s *Survey) Lacking(of trail.Segment) (nodes []string) {
	first := s.Gateway
	has := func(name string) bool {
		return slices.ContainsFunc(s.copies[of], func(c Copy) bool { return c.Node == name })
	}
	if !s.current() {
		first = s.copies[of][0].Node
	} else if !has(first) {
		nodes = append(nodes, first)
	}
	if far, _ := s.byDistance(first); len(far) > 0 && !slices.ContainsFunc(far, has) {
		nodes = append(nodes, far[0])
	}
	return nodes
}

// TooNear returns the nodes that won't do for the second copy, since one that answers is farther from the gateway.
func (s *Survey) TooNear() []string {
	_, near := s.byDistance(s.Gateway)
	return near
}

// byDistance parts the other nodes that answer into those farthest from a node, best first, and the rest.
func (s *Survey) byDistance(from string) (far, near []string) {
	home, _ := s.config.Node(from)
	crowding := func(n cluster.Node) cluster.Crowding {
		return cluster.CrowdingAt(s.config.Zones.Site(n.Host()), []cluster.Site{s.config.Zones.Site(home.Host())}, 1)
	}
	others := slices.DeleteFunc(s.rank(from), func(n cluster.Node) bool { return s.Silent[n.Name] != nil })
	for _, n := range others {
		if crowding(n).Compare(crowding(others[0])) <= 0 {
			far = append(far, n.Name)
		} else {
			near = append(near, n.Name)
		}
	}
	return far, near
}

// Mend gives each copy of a segment, and each of the further nodes, all that any copy has. It only ever writes
// bytes that the gateway once wrote at the same place, so it may be interrupted, repeated, or run twice at once.
// A node that fails counts as silent from then on.
func (s *Survey) Mend(ctx context.Context, of trail.Segment, further []string) error {
	return s.mend(ctx, of, further, nil)
}

// Surplus returns the stores' replicas that have a copy of a segment, if the gateway and another node as far away have one too.
// A stream leaves such a copy whenever it changes keepers or ends, and the stores' disks aren't sized for the trail.
func (s *Survey) Surplus(of trail.Segment) (stores []string) {
	var others []string
	for _, c := range s.copies[of] {
		if s.isStore(c.Node) {
			stores = append(stores, c.Node)
		} else {
			others = append(others, c.Node)
		}
	}
	if len(stores) == 0 || !slices.Contains(others, s.Gateway) {
		return nil
	}
	if far, _ := s.byDistance(s.Gateway); !slices.ContainsFunc(others, func(node string) bool { return slices.Contains(far, node) }) {
		return nil
	}
	return stores
}

func (s *Survey) isStore(name string) bool {
	node, _ := s.config.Node(name)
	return node.Role == cluster.Versions || node.Role == cluster.Permissions
}

// DropSurplus deletes those copies of a finished segment, once the others have all that they had.
func (s *Survey) DropSurplus(ctx context.Context, of trail.Segment) error {
	surplus := s.Surplus(of)
	if len(surplus) == 0 {
		return nil
	}
	if err := s.mend(ctx, of, nil, surplus); err != nil {
		return err
	}
	for _, node := range surplus {
		if _, err := s.nodes.To(node).Prune(ctx, &wire.PruneTrailRequest{Gateway: s.Gateway, Files: []string{of.Name()}}); err != nil {
			return err
		}
	}
	return nil
}

// mend only reads the surplus copies.
func (s *Survey) mend(ctx context.Context, of trail.Segment, further, surplus []string) (failure error) {
	held := map[string][]byte{}
	for _, node := range further {
		held[node], s.Starts[node] = nil, s.listings[node].GetStart()
	}
	var merged []byte
	for _, c := range s.copies[of] {
		data, err := s.readFrom(ctx, c.Node, of)
		if err != nil {
			s.Silent[c.Node], failure = err, errors.Join(failure, err)
			continue
		}
		held[c.Node], merged = data, trail.Merge(merged, data)
	}
	if err := trail.CheckFormat(merged); err != nil {
		return fmt.Errorf("%s: %w", of.Name(), err)
	}
	for _, node := range surplus {
		delete(held, node)
	}
	for node, data := range held {
		if err := s.update(ctx, node, of, data, merged); err != nil {
			s.Silent[node] = err
			failure = errors.Join(failure, fmt.Errorf("%s did not take %s: %w", node, of.Name(), err))
		}
	}
	return failure
}

// MendOnAny is Mend, and chooses the further nodes again each time that another has failed, as a full one does.
func (s *Survey) MendOnAny(ctx context.Context, of trail.Segment, choose func() []string) error {
	for further := choose(); ; {
		silent := len(s.Silent)
		err := s.Mend(ctx, of, further)
		if err == nil || len(s.Silent) == silent {
			return err
		}
		if further = choose(); len(further) == 0 {
			return err
		}
	}
}

// update writes what a node's copy lacks, up to the last sound frame.
func (s *Survey) update(ctx context.Context, node string, of trail.Segment, has, merged []byte) error {
	if bytes.HasPrefix(has, merged) {
		return nil
	}
	want := trail.Merge(has, merged)
	want = want[:trail.ShapeOf(want).End]
	for offset := 0; offset < len(want); offset += sendBytes {
		page := want[offset:min(offset+sendBytes, len(want))]
		if bytes.HasPrefix(has[min(offset, len(has)):], page) {
			continue
		}
		req := &wire.WriteTrailRequest{Gateway: s.Gateway, File: of.Name(), Offset: int64(offset), Data: page}
		resp, err := s.nodes.To(node).Write(ctx, req)
		if err != nil {
			return err
		}
		if resp.Short {
			return trail.ErrShort
		}
	}
	return nil
}

// Prune deletes every copy of some segments.
func (s *Survey) Prune(ctx context.Context, segments []trail.Segment) (failure error) {
	files := map[string][]string{}
	for _, segment := range segments {
		for _, c := range s.copies[segment] {
			files[c.Node] = append(files[c.Node], segment.Name())
		}
	}
	for node, names := range files {
		_, err := s.nodes.To(node).Prune(ctx, &wire.PruneTrailRequest{Gateway: s.Gateway, Files: names})
		failure = errors.Join(failure, err)
	}
	return failure
}
