package setback

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// partitionsAStep bounds the records and the list of content that are in memory at once.
	partitionsAStep = 32
	// An index node must answer a ping within pingTimeout, and any other call within callTimeout.
	pingTimeout, callTimeout = 2 * time.Second, time.Minute
)

// A slot names some content as index nodes do.
type slot struct{ doc, content uint64 }

func slotOf(doc string, v *wire.Version) slot { return slot{keys.Hash(doc), v.GetContent()} }

func (s slot) wire() []*wire.Slot { return []*wire.Slot{{Document: s.doc, Content: s.content}} }

// A holder is a node that has some content, and the version store's history under which it stored that.
type holder struct {
	cluster.Node
	history uint64
}

// A survey compares the version store's records with the content that the index nodes have.
type survey struct {
	*operator.Session
	// answering loses each node that fails to answer. silent gains it.
	answering, silent []cluster.Node
	// missing says that some node has reported content as missing.
	missing bool
}

func newSurvey(ctx context.Context, s *operator.Session) *survey {
	v := &survey{Session: s, answering: s.Cluster.Config().ByRole(cluster.Index)}
	brief, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	askAll(brief, v, wire.MethodStatus, &wire.Empty{}, func(_ cluster.Node, status *wire.NodeStatus) {
		v.missing = v.missing || status.MissingContent > 0
	})
	return v
}

// askAll calls take for one answer at a time.
func askAll[T any, Resp interface {
	*T
	transport.Message
}](ctx context.Context, v *survey, method wire.Method, req transport.Message, take func(cluster.Node, Resp)) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	asked := v.answering
	v.answering = nil
	for _, node := range asked {
		asking.Go(func() {
			resp := Resp(new(T))
			err := v.call(ctx, node, method, req, resp)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				v.silent = append(v.silent, node)
				return
			}
			v.answering = append(v.answering, node)
			take(node, resp)
		})
	}
	asking.Wait()
}

func (v *survey) call(ctx context.Context, node cluster.Node, method wire.Method, req, resp transport.Message) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return v.Peer(node.Name).Call(ctx, method, req, resp)
}

// hasMajorities reports whether most of each shard's voters have answered. One of them then has any content
// that exists, unless a disk was lost.
func (v *survey) hasMajorities() bool {
	config := v.Cluster.Config()
	return !slices.ContainsFunc(config.Shards(), func(shard int) bool {
		voters := config.Voters(shard)
		answered := slices.DeleteFunc(slices.Clone(v.answering), func(node cluster.Node) bool { return node.Shard != shard || node.Copy })
		return 2*len(answered) <= len(voters)
	})
}

// eachStep visits all the documents' records, some partitions at a time.
func (v *survey) eachStep(ctx context.Context, visit func(keys.Set, map[string]*wire.Version, *wire.Point) error) error {
	at, err := v.Fence(ctx, token.Versions)
	for first := keys.Bucket(0); first < keys.Partitions && err == nil; first += partitionsAStep {
		partitions, records := keys.NewSet(), map[string]*wire.Version{}
		for b := range keys.Bucket(partitionsAStep) {
			partitions.Add(first + b)
		}
		err = operator.Retry(ctx, func() error {
			clear(records)
			req := &wire.ScanRequest{Buckets: partitions, AtLeast: at.Revision, Abridged: true}
			position, err := v.Stores[token.Versions].Scan(ctx, req, func(_ *wire.Position, ops []*wire.Op) error {
				for _, op := range ops {
					record := &wire.Version{}
					if err := record.UnmarshalVT(op.Value); err != nil {
						return err
					}
					records[string(keys.Name(op.Key))] = record
				}
				return nil
			})
			at = cmp.Or(position.GetPoint(), at)
			return err
		})
		if err == nil {
			err = visit(partitions, records, at)
		}
	}
	return err
}

// record returns a document's record, which is empty if it has none, and its stored form.
func (v *survey) record(ctx context.Context, id string) (*wire.Version, []byte, error) {
	key, record := keys.VersionKey(id), &wire.Version{}
	found, err := v.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{key}})
	if err != nil {
		return nil, nil, err
	}
	stored := found.Values[string(key)]
	return record, stored, record.UnmarshalVT(stored)
}

// list must come after the records are read, since content is stored before its record.
func (v *survey) list(ctx context.Context, partitions keys.Set) map[slot]holder {
	held := map[slot]holder{}
	req := &wire.ListRequest{Partitions: partitions, Histories: true}
	askAll(ctx, v, wire.MethodList, req, func(node cluster.Node, resp *wire.ListResponse) {
		for i, history := range resp.Histories {
			held[slot{resp.Slots[i].Document, resp.Slots[i].Content}] = holder{node, history}
		}
	})
	return held
}

// name returns the id of a blob's document, or "" if that can't be read.
func (v *survey) name(ctx context.Context, at slot, from holder) (string, error) {
	resp := &wire.HoldsResponse{}
	err := v.call(ctx, from.Node, wire.MethodHolds, &wire.HoldsRequest{Slots: at.wire(), Names: true}, resp)
	if len(resp.Documents) == 0 {
		return "", err
	}
	return resp.Documents[0], err
}

// read returns nil if the blob is damaged.
func (v *survey) read(ctx context.Context, at slot, from holder) (content.Blob, error) {
	resp := &wire.FetchResponse{}
	err := v.call(ctx, from.Node, wire.MethodCopy, &wire.CopyRequest{Slots: at.wire()}, resp)
	if err != nil || len(resp.Items) == 0 || len(resp.Items[0]) == 0 {
		return nil, err
	}
	return content.Parse(resp.Items[0])
}
