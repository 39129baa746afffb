package loading

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// ErasureOf returns, without its seals, what lets index nodes erase all that a version's record knows to have retracted text.
// It returns nil if neither the title nor any metadata of the version's content has any. inForce is the cluster's protocol.
func ErasureOf(v *wire.Version, doc *picketv1.Document, inForce uint32) *wire.LabelErasure {
	e := &wire.LabelErasure{Title: v.TitleCheck.GetRetracted(), Values: fingerprint.Certain(v.WithheldValues)}
	values := content.OmissionOf(e).Values
	if inForce >= wire.RulesProtocol {
		e.Chunks = chunksWith(values, doc, v.RetractedChunks)
	}
	label := &picketv1.Document{Metadata: doc.GetMetadata(), MetadataLists: doc.GetMetadataLists()}
	if hasTitle := e.Title && doc.GetTitle() != ""; !hasTitle && !values.AnyIn(label) && len(e.Chunks) == 0 {
		return nil
	}
	e.Chunks = withEarlierChunks(e.Chunks, v.LabelErasure)
	return e
}

// addErasure gives what has been learned the erasure that the record will then call for.
func (d *debtor) addErasure(ctx context.Context, learned *wire.Version) error {
	next := &wire.Version{
		TitleCheck:      &wire.TitleCheck{Retracted: learned.TitleCheck.GetRetracted() || d.v.TitleCheck.GetRetracted()},
		WithheldValues:  fingerprint.Union(d.v.WithheldValues, learned.WithheldValues),
		RetractedChunks: d.v.RetractedChunks, LabelErasure: d.v.LabelErasure,
	}
	learned.LabelErasure = ErasureOf(next, d.latest, cmp.Or(d.Protocol, protocol.Current()))
	if learned.LabelErasure == nil {
		return nil
	}
	return d.Backend.SealErasure(ctx, d.id, d.v, learned.LabelErasure)
}

// chunksWith lists the served chunks whose own metadata has any of some values. The retracted ones are erased whole.
func chunksWith(values markset.Values, doc *picketv1.Document, retracted []uint32) (chunks []*wire.ChunkSeal) {
	for i, chunk := range doc.GetChunks() {
		_, isRetracted := slices.BinarySearch(retracted, uint32(i))
		if !isRetracted && values.AnyIn(&picketv1.Document{Metadata: chunk.GetMetadata()}) {
			chunks = append(chunks, &wire.ChunkSeal{Position: uint32(i)})
		}
	}
	return chunks
}

// withEarlierChunks adds the chunks of the erasure that is to be replaced, which some replica may have yet to apply.
func withEarlierChunks(chunks []*wire.ChunkSeal, earlier *wire.LabelErasure) (all []*wire.ChunkSeal) {
	positions := map[uint32]bool{}
	for _, chunk := range slices.Concat(chunks, earlier.GetChunks()) {
		positions[chunk.Position] = true
	}
	for _, position := range slices.Sorted(maps.Keys(positions)) {
		all = append(all, &wire.ChunkSeal{Position: position})
	}
	return all
}

// EraseWithheld returns a note that has a document's withheld values erased wherever its latest version still stores them.
// It returns nil if there is nothing to erase.
func (s Service) EraseWithheld(ctx context.Context, id string) (*wire.VersionCommand_Note, error) {
	stored, err := s.readDocuments(ctx, []string{id})
	v := stored.of[id]
	if err != nil || v == nil || v.Retracted {
		return nil, err
	}
	d, learned := s.newDebtor(id, v), &wire.Version{}
	if _, err := d.content(ctx); errors.Is(err, ErrErased) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if err := d.addErasure(ctx, learned); err != nil || learned.LabelErasure == nil {
		return nil, err
	}
	return &wire.VersionCommand_Note{Id: id, Number: v.Number, Learned: learned}, nil
}
