package display

import (
	"fmt"
	"io"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// Receipt prints how far a purge has got, and where the document may still be.
func Receipt(out io.Writer, r *picketv1.PurgeReceipt) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%s was purged at %s by %s.\n", Safe(r.DocumentId), Time(r.Time), Safe(r.Author))
	for _, id := range r.OtherDocuments {
		fmt.Fprintf(&text, "Its versions under the id %s went with it.\n", Safe(id))
	}
	list := func(state string, nodes []string) {
		if len(nodes) > 0 {
			fmt.Fprintf(&text, "%s: %s.\n", state, strings.Join(nodes, ", "))
		}
	}
	list("Erased from", r.Erased)
	list("Still being erased from", r.Erasing)
	list("Not confirmed, and to be erased when they return", r.Absent)
	fmt.Fprintf(&text, "Backups that may still have it: %d, and any that release 0.1.0 took.\n", len(r.Backups))
	for _, b := range r.Backups {
		fmt.Fprintf(&text, "  %s  %s:%s\n", Time(b.Taken), Safe(b.Host), Safe(b.Path))
	}
	for _, caveat := range r.Caveats {
		fmt.Fprintln(&text, Safe(caveat))
	}
	if len(r.Absent) > 0 {
		fmt.Fprintln(&text, "Confirm that with picket purge --receipt. Without that flag, the command also erases whatever has been put since.")
	}
	_, err := io.WriteString(out, text.String())
	return err
}
