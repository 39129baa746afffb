package loading

import (
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// LearnAsRetracted returns what a retraction of a whole version would learn from its content, for a record that stands in for it.
func (s Service) LearnAsRetracted(v *wire.Version, doc *picketv1.Document) *wire.Version {
	v = proto.CloneOf(v)
	keys.Retract(v, nil)
	learned := s.mark(v, doc)
	learned.Sketch, learned.RetractedTitles = sketchAfterRetraction(v, doc.GetChunks()), retractedTitleOf(doc, v)
	return learned
}
