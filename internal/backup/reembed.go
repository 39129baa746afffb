package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

const (
	// embedBatch is how many chunks are embedded and then saved at a time. An interrupted
	// restore has paid in vain for that many at most, or for one document, in each of its writers.
	embedBatch = 256
	// embedTimeout is longer than a gateway waits for the endpoint.
	embedTimeout      = 5 * time.Minute
	modelCheckTimeout = 15 * time.Second
)

// A reembedder replaces the vectors of a backup that was made with another embedding.
//
// Only vectors change. Records, content ids and the positions of chunks stay as
// they were, so every restriction holds, and a catch-up works as it does otherwise.
type reembedder struct {
	*operator.Session
	to cluster.Embedding
	// allowMissing accepts documents that can't have all of their vectors.
	allowMissing bool
	// unembeddable lists the documents that can't have all of their vectors in this cluster.
	unembeddable []string
	// fates has what an archive says will become of some documents, by their keys.
	fates map[string]*fateOfText
	// calls spreads the work over the gateways.
	calls atomic.Uint32
}

// newReembedder returns nil if the cluster has the backup's embedding.
func newReembedder(s *operator.Session, m *Manifest, allowMissing bool) *reembedder {
	to := s.Cluster.Config().Settings.Embedding
	if m.Embedding.WithDefaults() == to.Space && !m.EmbedAgain {
		return nil
	}
	return &reembedder{Session: s, to: to, allowMissing: allowMissing}
}

// isOfModel reports whether a record of the permission store holds only for the model that made the backup's vectors.
func isOfModel(key []byte) bool {
	return hasAnyPrefix(key, keys.ModelKey(""), keys.MinSimilarityKey(""))
}

// checkSameModel follows a restore that has kept its vectors. An endpoint that doesn't answer stops no recovery.
func checkSameModel(ctx context.Context, s *operator.Session, m *Manifest) error {
	to := s.Cluster.Config().Settings.Embedding
	if to.URL == "" || newReembedder(s, m, false) != nil {
		return nil
	}
	if known, err := readRecord(ctx, s, token.Permissions, keys.ModelKey(to.String())); known == "" {
		return err
	}
	brief, cancel := context.WithTimeout(ctx, modelCheckTimeout)
	defer cancel()
	probe := &picketv1.Document{Chunks: []*picketv1.Chunk{{Text: endpoint.Probe}}}
	if err := (&reembedder{Session: s}).callGateway(brief, probe, &picketv1.Document{}); err == nil || !strings.Contains(err.Error(), endpoint.OtherModel) {
		return nil
	}
	return fmt.Errorf("all is restored, but %s %s, so this cluster refuses puts and searches by vector. "+
		"Serve the old model there, or restore into a new cluster with --embed-again", to.URL, endpoint.OtherModel)
}

// refuseBuiltIn keeps a restore from giving up a model for the default embedding, which nobody may have chosen.
func (e *reembedder) refuseBuiltIn(from embed.Space) error {
	if e == nil || !e.to.IsHashed() || e.allowMissing {
		return nil
	}
	return fmt.Errorf("the backup's vectors have %s, and this cluster has only the built-in embedding, which matches words and not meanings. "+
		"Nothing was written. Restore into a cluster from picket init %s and the old --embedding-url, if there was one, "+
		"or pass --allow-missing-vectors to give the vectors up", from, from.Flags())
}

// canEmbed is false for a document that has a vector with no text to make another from, or is too large for the new vectors.
func (e *reembedder) canEmbed(doc *picketv1.Document) bool {
	return !slices.ContainsFunc(doc.Chunks, isOnlyAVector) && (e.to.URL == "" || e.fits(doc))
}

// awaitsVectors reports whether a document will lack vectors that only its source can send.
func (e *reembedder) awaitsVectors(doc *picketv1.Document) bool {
	return e != nil && isSearched(doc.Id) && (e.to.URL == "" && !e.to.IsHashed() || !e.canEmbed(doc))
}

func (e *reembedder) inspect(doc *picketv1.Document) {
	if !e.canEmbed(doc) {
		e.unembeddable = append(e.unembeddable, strconv.Quote(doc.Id))
	}
}

func isOnlyAVector(chunk *picketv1.Chunk) bool {
	return len(chunk.Vector) > 0 && strings.TrimSpace(chunk.Text) == ""
}

// fits reports whether a put would take the document with its new vectors. It drops the old ones.
func (e *reembedder) fits(doc *picketv1.Document) bool {
	dropVectors(doc)
	return validate.SizeWithVectors(doc, e.to.Dimensions) <= validate.MaxRequestBytes
}

func dropVectors(doc *picketv1.Document) {
	for _, chunk := range doc.Chunks {
		chunk.Vector = nil
	}
}

// announce says what will become of the vectors, or refuses if some can't be replaced.
func (e *reembedder) announce(from embed.Space) error {
	if len(e.unembeddable) > 0 && !e.allowMissing {
		return fmt.Errorf("the backup's vectors have %s, and this cluster's %s, but %d documents can't be embedded again, "+
			"since they have chunks without text or would be too large: %s. Nothing was written. Restore into a cluster "+
			"from picket init %s, or pass --allow-missing-vectors and put those documents again",
			from, e.to.Space, len(e.unembeddable), refusal.List(e.unembeddable), from.Flags())
	}
	outcome := "This cluster embeds no text, so chunks are found only by their words until they are put again with vectors."
	if e.to.URL != "" || e.to.IsHashed() {
		outcome = "The text is embedded again."
	}
	e.Say("The backup's vectors have %s, and this cluster's %s. %s", from, e.to.Space, outcome)
	if len(e.unembeddable) > 0 {
		e.Say("%d documents will lack vectors until they are put again: %s.", len(e.unembeddable), refusal.List(e.unembeddable))
	}
	return nil
}

// replaceVectors gives the documents this cluster's vectors. The built-in embedding needs none to be stored.
func (e *reembedder) replaceVectors(ctx context.Context, docs []*document) error {
	var searched []*document
	for _, d := range docs {
		dropVectors(d.content)
		if e.to.URL != "" && isSearched(d.content.Id) && e.fits(d.content) {
			searched = append(searched, d)
		}
	}
	byText := map[string][]chunkOf{}
	for _, d := range searched {
		for i, chunk := range d.content.Chunks {
			if embed.HasWords(chunk.Text) && e.fates[string(d.key)].serves(d.version, uint32(i)) {
				byText[chunk.Text] = append(byText[chunk.Text], chunkOf{d, i})
			}
		}
	}
	for texts := range slices.Chunk(slices.Sorted(maps.Keys(byText)), embedBatch) {
		embedded, err := e.embed(ctx, texts)
		if err != nil {
			return err
		}
		for i, text := range texts {
			for _, at := range byText[text] {
				e.setVector(at, embedded[i].Vector)
			}
		}
	}
	return nil
}

// A chunkOf is a position in a document.
type chunkOf struct {
	*document
	position int
}

// setVector names a chunk that the model has given no vector. Its text is whole, so it holds up no restore.
func (e *reembedder) setVector(at chunkOf, vector []float32) {
	at.content.Chunks[at.position].Vector = vector
	if len(vector) == 0 {
		e.Say("The model gives no vector for chunk %d of %q, which will be found only by its words.", at.position, at.content.Id)
	}
}

// isSearched is false for a kept version, whose text is sent to no endpoint.
func isSearched(doc string) bool { return !keys.IsCopy(doc) }

// embed asks a gateway, since only those have the endpoint's key. It waits out a rate limit, however long.
func (e *reembedder) embed(ctx context.Context, texts []string) ([]*picketv1.Chunk, error) {
	req, resp := &picketv1.Document{}, &picketv1.Document{}
	for _, text := range texts {
		req.Chunks = append(req.Chunks, &picketv1.Chunk{Text: text})
	}
	err := e.Await(ctx, func() (waitingFor string, _ error) {
		err := operator.Retry(ctx, func() error {
			err := e.callGateway(ctx, req, resp)
			if connect.CodeOf(err) == connect.CodeResourceExhausted {
				waitingFor, err = "the embedding endpoint's rate limit", nil
			}
			return err
		})
		return waitingFor, err
	})
	return resp.Chunks, err
}

func (e *reembedder) callGateway(ctx context.Context, req, resp *picketv1.Document) error {
	gateways := e.Cluster.Config().ByRole(cluster.Gateway)
	next := gateways[int(e.calls.Add(1))%len(gateways)]
	call, cancel := context.WithTimeout(ctx, embedTimeout)
	defer cancel()
	return e.Peer(next.Name).Call(call, wire.MethodEmbed, req, resp)
}
