package versions

import "larkmoor.example/picket/internal/wire"

// shareExpiries leaves it to people to postpone an expiry that a second source has named.
func (w *writer) shareExpiries(notes []*wire.VersionCommand_Note) {
	for _, note := range notes {
		if note.Learned.GetExpiryShared() {
			v := w.load(note.Id)
			v.ExpirySource, v.ExpiryWritten = "", w.tx.Revision()
			w.save(note.Id, v)
		}
	}
}
