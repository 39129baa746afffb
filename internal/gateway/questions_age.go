package gateway

import (
	"context"
	"fmt"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/gateway/questions"
	"larkmoor.example/picket/internal/wire"
)

const (
	// queueInterval is how often a gateway reads the review queue, for its metrics and status.
	queueInterval = time.Minute
	// overdue is the age from which status warns of a question.
	overdue = 7 * 24 * time.Hour
)

func (g *gateway) watchQuestions(ctx context.Context) {
	service := questions.Service{Backend: questionsBackend{g: g}}
	for wait := time.Second; clock.Sleep(ctx, wait); {
		if totals, err := service.ListQuestions(ctx, &picketv1.ListQuestionsRequest{TotalsOnly: true}); err == nil {
			g.queue.Store(totals)
			wait = queueInterval
		}
	}
}

// ageOfOldest is 0 if no question with a date is open.
func ageOfOldest(totals *picketv1.ListQuestionsResponse, now time.Time) time.Duration {
	if totals.GetOldest() == nil {
		return 0
	}
	return max(0, now.Sub(totals.Oldest.AsTime()))
}

func reportQuestions(totals *picketv1.ListQuestionsResponse, now time.Time, status *wire.NodeStatus) {
	if ageOfOldest(totals, now) > overdue {
		status.Warnings = append(status.Warnings, fmt.Sprintf(
			"a question has been open since %s, and may be hiding files from their readers: see picket review", totals.Oldest.AsTime().Format(time.DateOnly)))
	}
}
