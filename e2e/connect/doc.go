// Package connect tests picket connect against a real domain controller and file server. Run it with make connect.
package connect
