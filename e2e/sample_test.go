package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
)

// TestSampleData imports real contracts and a real team tree, and compares what
// each user can get with counts that a separate script worked out.
func TestSampleData(t *testing.T) {
	contractsFile := rig.SampleData(t, "contracts.jsonl")
	c, s := start(t, rig.Options{})
	_, err := rig.Run(t, "import", "--dir", c.Dir, contractsFile, rig.SampleData(t, "permissions.csv"))
	require.NoError(t, err)
	contracts := readContracts(t, contractsFile)
	file, err := os.Open(rig.SampleData(t, "visible.csv"))
	require.NoError(t, err)
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	require.NoError(t, err)
	require.Greater(t, len(rows), 100)

	access, readers := client.Service(s.Client, picketv1connect.NewAccessServiceClient), map[string][]string{}
	random, recall, searches := seeded(1), 0.0, 0
	for _, row := range rows[1:] {
		user := row[0]
		visible := s.gettable(user, contracts)
		vectors := vectorsOf(visible...)
		require.Equal(t, row, []string{user, fmt.Sprint(len(visible)), fmt.Sprint(len(vectors))})
		listed, err := access.CanSee(s.ctx(), &pb.CanSeeRequest{User: user})
		require.NoError(t, err)
		held := 0
		for _, doc := range listed.Documents {
			held, readers[doc.DocumentId] = held+int(doc.Chunks), append(readers[doc.DocumentId], user)
		}
		require.Equal(t, row, []string{user, fmt.Sprint(listed.Total), fmt.Sprint(held)})
		if len(visible) == 0 {
			require.Empty(t, s.texts(user))
			continue
		}
		// Import has returned, so no token is needed.
		chunks := visible[random.IntN(len(visible))].GetChunks()
		clause := chunks[random.IntN(len(chunks))]
		found := s.search(&pb.SearchRequest{User: user, Text: clause.GetText(), Mode: byVector})
		recall, searches = recall+vectors.recall(t, clause.GetVector(), 10, found), searches+1
		require.InDelta(t, 1, found.GetResults()[0].GetScore(), 0.02, "a clause's own text finds it")
		for _, result := range found.GetResults() {
			contract := contracts[result.GetDocumentId()]
			require.Equal(t, contract.GetChunks()[result.GetChunk()].GetText(), result.GetText())
			require.Equal(t, contract.GetTitle(), result.GetTitle())
			require.Equal(t, contract.GetMetadata(), result.GetMetadata())
		}
	}
	require.GreaterOrEqual(t, recall/float64(searches), 0.95)
	for id := range contracts {
		listed, err := access.WhoCan(s.ctx(), &pb.WhoCanRequest{DocumentId: id})
		require.NoError(t, err)
		require.ElementsMatch(t, readers[id], listed.Users, id)
	}
}

// readContracts returns the documents by id, each chunk with its built-in vector.
func readContracts(t *testing.T, path string) map[string]*pb.Document {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	contracts := map[string]*pb.Document{}
	for line := range strings.Lines(string(data)) {
		contract := &pb.Document{}
		require.NoError(t, protojson.Unmarshal([]byte(line), contract))
		for _, chunk := range contract.GetChunks() {
			vector, _ := embed.Hashed{}.Embed(chunk.GetText())
			chunk.Vector = vector[:]
		}
		contracts[contract.GetId()] = contract
	}
	return contracts
}

// gettable asks for every document as the user, and returns those that came, intact.
func (s session) gettable(user string, all map[string]*pb.Document) (visible []*pb.Document) {
	var mu sync.Mutex
	asking, ctx := errgroup.WithContext(s.ctx())
	asking.SetLimit(32)
	for id, want := range all {
		asking.Go(func() error {
			found, err := s.GetDocument(ctx, &pb.GetDocumentRequest{User: user, DocumentId: id})
			if connect.CodeOf(err) == connect.CodeNotFound {
				return nil
			}
			sameText := func(a, b *pb.Chunk) bool { return a.GetText() == b.GetText() }
			if err != nil || !slices.EqualFunc(want.GetChunks(), found.GetDocument().GetChunks(), sameText) {
				return errors.Join(fmt.Errorf("%s did not get the text of %s", user, id), err)
			}
			mu.Lock()
			defer mu.Unlock()
			visible = append(visible, want)
			return nil
		})
	}
	require.NoError(s.t, asking.Wait())
	slices.SortFunc(visible, func(a, b *pb.Document) int { return strings.Compare(a.GetId(), b.GetId()) })
	return visible
}
