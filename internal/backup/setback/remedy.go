package setback

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// editBytes is the size at which a write takes no more records.
const editBytes = 256 << 10

// apply goes in such an order that a run which takes up an interrupted one leaves nothing out.
func (m *remedy) apply(ctx context.Context) error {
	for _, step := range []func(context.Context) error{m.displace, m.strike, m.relocate, m.forget, m.retractWhole, m.passOn} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	done, err := m.through.MarshalVT()
	if err == nil {
		_, err = m.Write(ctx, token.Versions, operator.Write{Entries: []*wire.RawWrite_Entry{{Key: keys.TracesRepeatedKey, Value: done}}})
	}
	return err
}

// displace moves each such file on, with its restrictions, and gives its id an empty version that stands for the next file.
func (m *remedy) displace(ctx context.Context) error {
	ids := slices.Sorted(maps.Keys(m.displaced))
	for _, id := range ids {
		v := m.load(id)
		file := &wire.VersionCommand_Withdraw{Id: id, Number: v.Number}
		places := m.lastPlaces(version{id, v.Number})
		moveTo(file, places)
		if err := m.editAll(ctx, places, m.standIn); err != nil {
			return err
		}
		next := &wire.Version{Retracted: true, Withdrawn: true, SourceVersion: v.SourceVersion}
		put := &wire.VersionCommand_Put{Id: id, Version: next, WholeRecord: true, Reinstate: true, Kept: v.Held}
		for _, command := range []*wire.VersionCommand{
			{Withdrawals: []*wire.VersionCommand_Withdraw{file}},
			{Puts: []*wire.VersionCommand_Put{put}},
		} {
			if _, err := m.Send(ctx, token.Versions, operator.Write{}, command); err != nil {
				return err
			}
		}
	}
	sayAll(m.Session, "The lost writes had moved these files, and given their ids to others. Import their folders again", quoted(ids))
	return nil
}

func (m *remedy) strike(ctx context.Context) error {
	var struck []string
	for _, r := range m.strikes {
		_, err := m.Send(ctx, token.Versions, operator.Write{}, &wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{r}})
		switch {
		case err == nil:
			struck = append(struck, r.Id)
		case operator.Changed(err): // it has been put or moved during the hold
			m.forgotten[r.Id], m.whole[r.Id] = true, nil
		default:
			return err
		}
	}
	sayAll(m.Session, "The lost writes had retracted chunks of these documents. They are retracted again", quoted(struck))
	return nil
}

func (m *remedy) forget(ctx context.Context) error {
	ids := slices.Sorted(maps.Keys(m.forgotten))
	err := m.editAll(ctx, ids, func(v *wire.Version) {
		if v.Forgotten = true; v.Number == 0 {
			v.Number, v.Retracted, v.RetractedAt = 1, true, m.found
			v.Marked = keys.RetractedExtent(v)
		}
	})
	if err == nil {
		sayAll(m.Session, "The lost writes had retracted text from versions of these documents that are gone, so all new text in them is "+
			"held back. Check each, and import it alone with --reinstate-unknown, or put it with reinstate", quoted(ids))
	}
	return err
}

func (m *remedy) retractWhole(ctx context.Context) error {
	const why = "The lost writes had purged these documents, or retracted text from them"
	var plain []string
	for _, id := range slices.Sorted(maps.Keys(m.whole)) {
		if len(m.whole[id]) == 0 {
			plain = append(plain, id)
		} else if err := m.retract(ctx, why, []string{id}, m.whole[id]); err != nil {
			return err
		}
	}
	return m.retract(ctx, why, plain, nil)
}

func (m *remedy) passOn(ctx context.Context) error {
	all := slices.Sorted(maps.Keys(m.inherits))
	if err := m.editAll(ctx, all, m.standIn); err != nil {
		return err
	}
	for ids := range slices.Chunk(all, retractionsAWrite) {
		command := &wire.VersionCommand{}
		for _, id := range ids {
			command.Notes = append(command.Notes, &wire.VersionCommand_Note{Id: id, Inherits: m.inherits[id]})
		}
		if _, err := m.Send(ctx, token.Versions, operator.Write{}, command); err != nil {
			return err
		}
	}
	sayAll(m.Session, "Text that the lost writes had retracted may have moved to these documents, so it is held back there too", quoted(all))
	return nil
}

// standIn gives a document that the store has never heard of a withdrawn version without content.
func (m *remedy) standIn(v *wire.Version) {
	if v.Number == 0 {
		v.Number, v.Retracted, v.Withdrawn, v.RetractedAt = 1, true, true, m.found
	}
}

// editAll changes the records of some documents, many in a write.
func (c *check) editAll(ctx context.Context, ids []string, change func(*wire.Version)) error {
	for len(ids) > 0 {
		var write operator.Write
		n := 0
		for size := 0; n < min(len(ids), retractionsAWrite) && size < editBytes; n++ {
			_, stored, err := c.record(ctx, ids[n])
			if err != nil {
				return err
			}
			entries, err := edit(ids[n], stored, change)
			if err != nil {
				return err
			}
			write.Entries, size = append(write.Entries, entries...), size+len(stored)
		}
		if _, err := c.Write(ctx, token.Versions, write); err == nil {
			ids = ids[n:]
		} else if !operator.Changed(err) {
			return err
		}
	}
	return nil
}

// withdrawRenamed leaves each renamed file as an import does that is interrupted before it puts the new id.
func (c *check) withdrawRenamed(ctx context.Context) error {
	for files := range slices.Chunk(c.left, retractionsAWrite) {
		var ids []string
		for _, file := range files {
			var places []string
			for _, id := range c.lastPlaces(version{file.Id, file.Number}) {
				if v, _, err := c.record(ctx, id); err != nil {
					return err
				} else if v.Number == 0 { // the next import finds any other by its text
					places = append(places, id)
				}
			}
			ids = append(ids, file.Id)
			moveTo(file, places)
		}
		if _, err := c.Send(ctx, token.Versions, operator.Write{}, &wire.VersionCommand{Withdrawals: files}); err != nil {
			return err
		}
		sayAll(c.Session, "The lost writes had moved these files, so their content is gone. Import their folders again", quoted(ids))
	}
	return nil
}

func moveTo(file *wire.VersionCommand_Withdraw, places []string) {
	if len(places) > 0 {
		file.MovedTo, file.AlsoMovedTo, file.Guessed = places[0], places[1:], true
	}
}
