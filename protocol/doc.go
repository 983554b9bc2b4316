// Package protocol defines every hashed or signed value of the ledger, its one
// canonical encoding, and the verification of certificates and receipts. It
// performs no I/O. docs/specification.md describes the same bytes in prose.
//
// Formats that a later protocol version adds are in subpackages, so that a
// release links only the versions that it supports.
package protocol
