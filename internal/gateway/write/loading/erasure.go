package loading

import (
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

// addErasure lets index nodes erase all that is now known to have retracted text, if the title or any metadata has some of it.
func (d *debtor) addErasure(ctx context.Context, learned *wire.Version) error {
	e := &wire.LabelErasure{
		Title:  learned.TitleCheck.GetRetracted() || d.v.TitleCheck.GetRetracted(),
		Values: fingerprint.Certain(fingerprint.Union(d.v.WithheldValues, learned.WithheldValues)),
	}
	values := content.OmissionOf(e).Values
	if protocol.InForce(wire.RulesProtocol) {
		e.Chunks = d.chunksWith(values)
	}
	label := &picketv1.Document{Metadata: d.latest.GetMetadata(), MetadataLists: d.latest.GetMetadataLists()}
	if hasTitle := e.Title && d.latest.GetTitle() != ""; !hasTitle && !values.AnyIn(label) && len(e.Chunks) == 0 {
		return nil
	}
	e.Chunks = withEarlierChunks(e.Chunks, d.v.LabelErasure)
	learned.LabelErasure = e
	return d.Backend.SealErasure(ctx, d.id, d.v, e)
}

// chunksWith lists the served chunks whose own metadata has any of some values. The others are erased whole.
func (d *debtor) chunksWith(values markset.Values) (chunks []*wire.ChunkSeal) {
	for i, chunk := range d.latest.GetChunks() {
		_, isRetracted := slices.BinarySearch(d.v.RetractedChunks, uint32(i))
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
