package client

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// ListQuestions returns what Picket has closed without being sure, by giver.
func (c *Client) ListQuestions(ctx context.Context, req *picketv1.ListQuestionsRequest) (*picketv1.ListQuestionsResponse, error) {
	return c.review.ListQuestions(ctx, req)
}

// QuoteTraces returns the sentences that a question's traces stand for. It needs the scope admin.
func (c *Client) QuoteTraces(ctx context.Context, req *picketv1.QuoteTracesRequest) (*picketv1.QuoteTracesResponse, error) {
	return c.review.QuoteTraces(ctx, req)
}

// AnswerQuestion keeps or releases what a question has added.
func (c *Client) AnswerQuestion(ctx context.Context, req *picketv1.AnswerQuestionRequest) (*picketv1.AnswerQuestionResponse, error) {
	return c.review.AnswerQuestion(ctx, withRequestID(req))
}
