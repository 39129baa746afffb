package backup

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// An index node must answer a ping within erasedPingTimeout, and look through its content within erasedTimeout.
	erasedPingTimeout, erasedTimeout = 2 * time.Second, 10 * time.Minute
	erasedBatch                      = 256
)

// retractErased retracts the chunks that an index node has erased, if the version store has lost their retractions.
func retractErased(ctx context.Context, s *operator.Session) error {
	at, err := s.Fence(ctx, token.Versions)
	if err != nil {
		return err
	}
	nodes := s.Cluster.Config().ByRole(cluster.Index)
	answers := make([]*wire.ErasedResponse, len(nodes))
	var asking errgroup.Group
	for i, node := range nodes {
		asking.Go(func() (err error) {
			answers[i], err = askErased(ctx, s, node.Name, at.History)
			return err
		})
	}
	if err := asking.Wait(); err != nil {
		s.Say("Not every index node said which chunks it has erased (%v). If that matters, picket status will say so.", err)
	}
	for _, answer := range answers {
		for blobs := range slices.Chunk(answer.GetBlobs(), erasedBatch) {
			if err := retractBlanks(ctx, s, blobs); err != nil {
				return err
			}
		}
	}
	return nil
}

func askErased(ctx context.Context, s *operator.Session, name string, history uint64) (*wire.ErasedResponse, error) {
	peer := s.Dial(name)
	defer peer.Close()
	brief, cancel := context.WithTimeout(ctx, erasedPingTimeout)
	defer cancel()
	if err := peer.Call(brief, wire.MethodStatus, &wire.Empty{}, &wire.NodeStatus{}); err != nil {
		return nil, err
	}
	ctx, cancel = context.WithTimeout(ctx, erasedTimeout)
	defer cancel()
	resp := &wire.ErasedResponse{}
	return resp, peer.Call(ctx, wire.MethodErased, &wire.ErasedRequest{History: history}, resp)
}

func retractBlanks(ctx context.Context, s *operator.Session, blobs []*wire.ErasedResponse_Blob) error {
	req := &wire.GetRequest{}
	for _, blob := range blobs {
		req.Keys = append(req.Keys, keys.VersionKey(blob.Document))
	}
	found, err := s.Read(ctx, token.Versions, req)
	if err != nil {
		return err
	}
	command := &wire.VersionCommand{}
	for _, blob := range blobs {
		version := &wire.Version{}
		if err := version.UnmarshalVT(found.Values[string(keys.VersionKey(blob.Document))]); err != nil {
			return err
		}
		if version.Content == blob.Content && !version.Retracted && !keys.RetractsAll(version, blob.Chunks) {
			command.Retracts = append(command.Retracts,
				&wire.VersionCommand_Retract{Id: blob.Document, Chunks: blob.Chunks, ExpectedVersion: &version.Number})
		}
	}
	if len(command.Retracts) == 0 {
		return nil
	}
	if _, err := s.Send(ctx, token.Versions, operator.Write{}, command); err != nil {
		return err
	}
	s.Say("Retracted again the erased chunks of %d documents.", len(command.Retracts))
	return nil
}
