// Package console serves the web console: static files, which hold no data and need no
// credential, and the cluster's status, which is part of the API like all else that the page shows.
//
// The files in static are embedded and served as written, and load nothing from elsewhere. Their content security
// policy allows no inline code, and no string may be parsed as markup, so build elements with dom.js. To check a
// change:
//
//	make typecheck                   # the JSDoc types, with tsc; it needs npm
//	go test ./e2e -run TestConsole   # in headless Chromium; skipped if there is none on the PATH
package console
