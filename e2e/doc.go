// Package e2e tests Picket from outside, against real processes: what it
// promises, its API, its commands, and how it behaves when nodes fail.
package e2e
