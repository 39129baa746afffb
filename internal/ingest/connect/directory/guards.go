package directory

import (
	"fmt"
	"strings"

	"larkmoor.example/picket/internal/ingest/connect"
)

// checkSame refuses a reading of another directory than the source's last, or by other settings.
func (st *stored) checkSame(w *wanted, maxRemovals *int) error {
	own := w.mark()
	for _, mark := range st.marks {
		if mark.member == own.member && mark.group != own.group {
			return fmt.Errorf("the source %s has read another domain, whose SID is in %s; check the address, or name another --source", w.source, mark.group)
		} else if mark.group == own.group && mark.member != own.member {
			return fmt.Errorf("another source has this domain; use its name, or stop it and run picket revoke %s member %s", mark.group, mark.member)
		}
	}
	if scope := w.scope(); st.rows[scope] == absent && maxRemovals == nil {
		for r := range st.rows {
			if strings.HasPrefix(r.group, connect.Own(w.source, scopePrefix)) {
				return fmt.Errorf("the source %s was last read with another base DN or --user-attribute; if the change is meant, pass --max-removals once", w.source)
			}
		}
	}
	return nil
}

// checkLosses refuses a reading that lacks many accounts and groups. They may only be hidden, and so may their denies' members.
func (st *stored) checkLosses(w *wanted, maxRemovals *int) error {
	had, lost := map[string]bool{}, map[string]bool{}
	for r := range st.rows {
		if !w.isEntry(r.group) {
			continue
		}
		if had[r.group] = true; !w.seen[r.group] && w.rows[r] == absent {
			lost[r.group] = true
		}
	}
	const fewest, share = 10, 20
	most := max(fewest, len(had)/share)
	if maxRemovals != nil {
		most = *maxRemovals
	}
	if len(lost) > most {
		return fmt.Errorf("%d of the %d accounts and groups have gone. Their grants have ended, but nothing was removed or granted; "+
			"check what the account may read, or pass --max-removals %[1]d", len(lost), len(had))
	}
	return nil
}

// isEntry reports whether a group stands for an account or a group of the directory.
func (w *wanted) isEntry(group string) bool {
	if w.read.domain != "" {
		return strings.HasPrefix(group, w.accounts+"-")
	}
	return strings.HasPrefix(group, connect.Own(w.source, uuidPrefix))
}
