package export

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// ListingLost is the reason for refusing a page whose revision is no longer held.
const ListingLost refusal.Reason = "LISTING_LOST"

// A bookmark is a page token: where a scan goes on, and which replica holds its revision.
type bookmark struct {
	store   token.Store
	replica int
	cursor  uint64
	start   []byte
}

// Encoded, a bookmark is the format, store and replica in a byte each, the cursor, the start and a checksum.
const (
	bookmarkFormat = 1
	startAt        = 3 + 8
)

func (b bookmark) encode() string {
	raw := append(binary.BigEndian.AppendUint64([]byte{bookmarkFormat, byte(b.store), byte(b.replica)}, b.cursor), b.start...)
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
}

func parseBookmark(text string, which token.Store) (bookmark, error) {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	end := len(raw) - crc32.Size
	if err != nil || end < startAt || binary.BigEndian.Uint32(raw[end:]) != crc32.ChecksumIEEE(raw[:end]) ||
		raw[0] != bookmarkFormat || token.Store(raw[1]) != which {
		return bookmark{}, refusal.Invalid("page_token is damaged, or belongs to another listing")
	}
	return bookmark{which, int(raw[2]), binary.BigEndian.Uint64(raw[3:]), raw[startAt:end]}, nil
}

// A page is part of one revision of a store.
type page struct {
	ops         []*wire.Op
	next, token string
	// rest is next before it was encoded. After the last page it has no cursor, so going on from it reads a newer revision.
	rest bookmark
}

func (s *Service) readPage(ctx context.Context, which token.Store, buckets keys.Set, pageToken string) (page, error) {
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return page{}, err
	}
	defer s.calls.Release(1)
	req, replica := &wire.ScanRequest{Buckets: buckets, Lister: credential.Of(ctx).Name}, store.AnyReplica
	if pageToken == "" {
		fence, err := s.stores[which].Fence(ctx)
		if err != nil {
			return page{}, err
		}
		req.AtLeast = fence.GetRevision()
		if err := RefuseIfClosed(ctx, s.stores[which], req.AtLeast); err != nil {
			return page{}, err
		}
	} else {
		mark, err := parseBookmark(pageToken, which)
		if err != nil {
			return page{}, err
		}
		req.Cursor, req.Start, replica = mark.cursor, mark.start, mark.replica
	}
	resp, replica, err := s.stores[which].ScanPage(ctx, replica, req)
	if pageToken != "" && connect.CodeOf(err) == connect.CodeUnavailable {
		err = refusal.New(connect.CodeAborted, ListingLost, "the listing's revision can no longer be read (%s); start again without page_token", refusal.Message(err))
	}
	if err != nil {
		return page{}, err
	}
	p := page{ops: resp.GetOps(), token: s.tokenOf(which, resp.GetPosition())}
	if p.rest = (bookmark{store: which, replica: replica}); len(resp.GetNext()) > 0 {
		p.rest = bookmark{which, replica, resp.GetCursor(), resp.GetNext()}
		p.next = p.rest.encode()
	}
	return p, nil
}

// RefuseIfClosed is for a store that takes no writes, since it is a standby's, is being restored, or has been fenced.
// The present state is then another cluster's. Only an operator can end that, so the code is one that no client repeats.
func RefuseIfClosed(ctx context.Context, of *store.Client, revision uint64) error {
	found, err := of.Get(ctx, &wire.GetRequest{Keys: [][]byte{keys.RestoringKey}, AtLeast: revision})
	if err != nil || len(found.Ops) == 0 {
		return err
	}
	return refusal.New(connect.CodeFailedPrecondition, refusal.Held, "nothing is listed, since %s", found.Ops[0].Value)
}
