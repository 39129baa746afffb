package review

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	pageRows    = 10_000
	listingLife = 2 * time.Minute
	// Past these, the oldest listings end early.
	mostRows, mostListings = 20_000_000, 64
)

// A listing is a whole answer.
type listing struct {
	rows     int
	snapshot string
	pageAt   func(offset int, p page) transport.Message

	// id is random, and owner is the caller and the kind of answer.
	id, owner string
	expiry    *time.Timer
}

// A page is what every kind of answer says besides its rows.
type page struct {
	total          uint64
	snapshot, next string
}

func listingOf[Row any](rows []Row, answer func([]Row, page) transport.Message) *listing {
	return &listing{rows: len(rows), pageAt: func(offset int, p page) transport.Message {
		return answer(rows[offset:min(offset+pageRows, len(rows))], p)
	}}
}

type listings struct {
	mu   sync.Mutex
	kept []*listing // oldest first
}

func (all *listings) keep(l *listing) {
	all.mu.Lock()
	defer all.mu.Unlock()
	l.expiry = time.AfterFunc(listingLife, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.kept = slices.DeleteFunc(all.kept, func(other *listing) bool { return other == l })
	})
	rows := l.rows
	for _, other := range all.kept {
		rows += other.rows
	}
	for len(all.kept) > 0 && (rows > mostRows || len(all.kept) >= mostListings) {
		all.kept[0].expiry.Stop()
		rows -= all.kept[0].rows
		all.kept = slices.Delete(all.kept, 0, 1)
	}
	all.kept = append(all.kept, l)
}

func (all *listings) find(at *wire.ListingPage) (*listing, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, l := range all.kept {
		if l.id == at.Listing && l.owner == at.Owner && at.Offset < uint64(l.rows) {
			l.expiry.Reset(listingLife)
			return l, nil
		}
	}
	return nil, errLost()
}

func errLost() error {
	return refusal.New(connect.CodeAborted, export.ListingLost, "that listing has ended, or is another's: start it again")
}

// serve fills in the page that a token names, or the first of a new listing.
func (s *Service) serve(ctx context.Context, pageToken string, into transport.Message, begin func() (*listing, error)) error {
	at := &wire.ListingPage{}
	encoded, err := base64.RawURLEncoding.DecodeString(pageToken)
	if err != nil || at.UnmarshalVT(encoded) != nil {
		return refusal.Invalid("page_token is damaged")
	}
	at.Owner = fmt.Sprintf("%s %T", credential.Of(ctx).Name, into)
	var l *listing
	switch {
	case pageToken == "":
		if l, err = begin(); err == nil && l.rows > pageRows {
			l.id, l.owner = rand.Text(), at.Owner
			s.listings.keep(l)
		}
	case at.Gateway == s.Name:
		l, err = s.listings.find(at)
	case !slices.Contains(s.Gateways(), at.Gateway) || s.Peers.To(at.Gateway).Call(ctx, wire.MethodListingPage, at, into) != nil:
		return errLost()
	default:
		return nil
	}
	if err != nil {
		return err
	}
	if encoded, err = s.pageOf(l, int(at.Offset)).MarshalVT(); err != nil {
		return err
	}
	return into.UnmarshalVT(encoded)
}

func (s *Service) pageOf(l *listing, offset int) transport.Message {
	p := page{total: uint64(l.rows), snapshot: l.snapshot}
	if next := offset + pageRows; next < l.rows {
		encoded, _ := (&wire.ListingPage{Gateway: s.Name, Listing: l.id, Offset: uint64(next)}).MarshalVT() // it can't fail
		p.next = base64.RawURLEncoding.EncodeToString(encoded)
	}
	return l.pageAt(offset, p)
}

func (s *Service) pageForPeer(_ context.Context, at *wire.ListingPage) (transport.Message, error) {
	l, err := s.listings.find(at)
	if err != nil {
		return nil, err
	}
	return s.pageOf(l, int(at.Offset)), nil
}
