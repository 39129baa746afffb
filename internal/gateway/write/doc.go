// Package write takes the calls that change a store. write.go has the steps that all of them share. It also does the
// writes that a gateway makes by itself, which service.go lists.
package write
