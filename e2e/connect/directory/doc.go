// Package directory tests picket connect against a real Active Directory and a real OpenLDAP. Run it with make connect.
package directory
