package admission

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// Ana's searches look plain, and turn out to need many rounds or comparisons. Her next one must wait for them, and Ben's needn't.
func TestASearchIsChargedForWhatItTurnsOutToNeed(t *testing.T) {
	for name, work := range map[string]func(*Ticket){
		"rounds":      func(ticket *Ticket) { ticket.NoteRound(Round{}) },
		"comparisons": func(ticket *Ticket) { Spend(context.WithValue(t.Context(), TicketKey{}, ticket), 1) },
	} {
		t.Run(name, func(t *testing.T) {
			reads := NewLane(Limits{Open: 64, Busy: 64, Cost: 1024, Share: 1024})
			users := NewLane(Limits{Open: 64, Busy: 64, Cost: 1024, Share: 64})
			var open []*Ticket
			search := func(user string, steps int) error {
				ticket := mustOpen(t, reads, "app")
				open = append(open, ticket)
				if err := ticket.AwaitUser(t.Context(), users, user, 1); err != nil {
					return err
				}
				require.NoError(t, ticket.Begin(t.Context(), 1))
				for range steps {
					work(ticket)
				}
				return nil
			}
			for range 4 {
				require.NoError(t, search("ana", 100))
			}
			require.Error(t, search("ana", 0))
			require.NoError(t, search("ben", 0))
			require.Equal(t, 4*(1+mostSpent)+1, reads.used[cost])
			for _, ticket := range open {
				ticket.Close()
			}
			require.Zero(t, reads.used)
			require.Zero(t, users.used)
		})
	}
}
