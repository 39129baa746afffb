// Package read answers the calls that are made for a user: Search, GetDocument and Check. Each is fenced, rechecked
// in the mirror, and only then given its text.
package read
