// Package copies keeps each gateway's trail on two nodes.
//
// Every node runs a Keeper, which stores and serves segments. A gateway runs a Stream, which sends its open chain
// to two other nodes, and answers no read before one has its entry. Nothing records which node has which
// segment: a Survey asks them all, so nodes may be moved, emptied and retired freely. The Survey then reads from
// whichever copies survive, and mends the others.
package copies

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	pageBytes = 4 << 20
	// A keeper takes no copy that would leave its node less than a twentieth of the disk, or than spareBytes if
	// that is less. The node's own data comes first.
	spareBytes = 1 << 30
)

// start tells this process from the node's earlier ones.
var start = rand.Uint64() | 1

// A Node has files of trails. It is a Keeper in this process, or one behind a connection.
type Node interface {
	List(context.Context, *wire.ListTrailRequest) (*wire.ListTrailResponse, error)
	Read(context.Context, *wire.ReadTrailRequest) (*wire.ReadTrailResponse, error)
	Write(context.Context, *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error)
	Prune(context.Context, *wire.PruneTrailRequest) (*wire.Empty, error)
}

// A Keeper is a node's own files: in trail/ if they are its own trail, and otherwise in trail-copies/GATEWAY/.
type Keeper struct {
	Name string
	// Data is the node's data directory.
	Data trail.Dir
	// Open is set on a gateway. It returns the chain being written and its last entry on disk, or zeros.
	Open func(ctx context.Context, anchorFirst bool) (chain, number uint64)
}

// Dir returns where the keeper has a gateway's trail.
func (k *Keeper) Dir(gateway string) trail.Dir {
	if gateway == k.Name {
		return trail.Dir{FS: k.Data.FS, Path: filepath.Join(k.Data.Path, "trail")}
	}
	return trail.Dir{FS: k.Data.FS, Path: filepath.Join(k.Data.Path, "trail-copies", gateway)}
}

// Serve lets gateways and the operator read the files. Only a trail's own gateway may write to it, unless the
// cluster no longer has that gateway. The operator may write copies, to take them off a node that is leaving.
func (k *Keeper) Serve(server *transport.Server, live *cluster.Live) {
	write := func(ctx context.Context, req *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
		_, current := live.Config().Node(req.Gateway)
		caller := transport.Caller(ctx)
		if current && caller.Name != req.Gateway && (caller.Role != cluster.Admin || k.Name == req.Gateway) {
			return nil, refusal.New(
				connect.CodePermissionDenied,
				refusal.NoRight,
				"only %s may write its trail",
				req.Gateway,
			)
		}
		return k.Write(ctx, req)
	}
	server.Handle(wire.MethodListTrail, forAuditors(transport.Handler(k.List)))
	server.Handle(wire.MethodReadTrail, forAuditors(transport.Handler(k.Read)))
	server.Handle(wire.MethodWriteTrail, forAuditors(transport.Handler(write)))
	server.Handle(wire.MethodPruneTrail, forAuditors(transport.Handler(k.Prune)))
}

type handler = func(context.Context, []byte) ([]byte, error)

func forAuditors(next handler) handler {
	return func(ctx context.Context, req []byte) ([]byte, error) {
		if caller := transport.Caller(ctx); caller.Role != string(cluster.Gateway) && caller.Role != cluster.Admin {
			return nil, refusal.New(
				connect.CodePermissionDenied,
				refusal.NoRight,
				"%s has no right to a trail",
				caller.Name,
			)
		}
		return next(ctx, req)
	}
}

func checkGateway(name string) error {
	if !strings.HasPrefix(name, "gateway-") || filepath.Base(name) != name {
		return refusal.Invalid("%q is not the name of a gateway", name)
	}
	return nil
}

func parse(gateway, file string) (trail.Segment, error) {
	s, ok := trail.ParseName(file)
	if !ok {
		return s, refusal.Invalid("%q is not the name of a trail's file", file)
	}
	return s, checkGateway(gateway)
}

// List implements Node.
func (k *Keeper) List(ctx context.Context, req *wire.ListTrailRequest) (*wire.ListTrailResponse, error) {
	resp := &wire.ListTrailResponse{Start: start}
	if req.Gateway == "" {
		return resp, nil
	}
	if err := checkGateway(req.Gateway); err != nil {
		return nil, err
	}
	if req.Gateway == k.Name && k.Open != nil {
		resp.Chain, resp.Number = k.Open(ctx, req.Anchor)
	}
	sizes, err := k.Dir(req.Gateway).List()
	for s, size := range sizes {
		resp.Files, resp.Sizes = append(resp.Files, s.Name()), append(resp.Sizes, size)
	}
	return resp, err
}

// Read implements Node.
func (k *Keeper) Read(_ context.Context, req *wire.ReadTrailRequest) (*wire.ReadTrailResponse, error) {
	s, err := parse(req.Gateway, req.File)
	if err != nil {
		return nil, err
	}
	data, size, err := k.Dir(req.Gateway).ReadAt(s, req.Offset, pageBytes)
	return &wire.ReadTrailResponse{Data: data, Size: size}, err
}

// Write implements Node.
func (k *Keeper) Write(_ context.Context, req *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
	s, err := parse(req.Gateway, req.File)
	if err != nil {
		return nil, err
	}
	// A disk that can't tell its usage is left to refuse for itself.
	usage, err := space.In(k.Data.FS, k.Data.Path)
	if err == nil && req.Gateway != k.Name && IsNearlyFull(usage) {
		return nil, fmt.Errorf("the disk of %s is nearly full", k.Name)
	}
	err = k.Dir(req.Gateway).WriteAt(s, req.Offset, req.Data)
	if errors.Is(err, trail.ErrShort) {
		return &wire.WriteTrailResponse{Short: true}, nil
	}
	return &wire.WriteTrailResponse{}, err
}

// IsNearlyFull reports whether a disk should be given nothing new.
func IsNearlyFull(usage vfs.DiskUsage) bool {
	return usage.AvailBytes < min(spareBytes, usage.TotalBytes/20)
}

// Prune implements Node.
func (k *Keeper) Prune(_ context.Context, req *wire.PruneTrailRequest) (*wire.Empty, error) {
	for _, file := range req.Files {
		s, err := parse(req.Gateway, file)
		if err == nil {
			err = k.Dir(req.Gateway).Remove(s)
		}
		if err != nil {
			return nil, err
		}
	}
	return &wire.Empty{}, nil
}
