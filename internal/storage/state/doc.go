// Package state stores the state trie in a copy-on-write file of 4 KiB pages.
//
// A page holds a trie leaf or a branch: the hashes and page numbers of up to
// maxChildCount subtrees, and the recent changes to its leaves. Branches stay
// cached, so a cold balance costs one disk read and usually no write of its leaf.
// Nodes are immutable, which makes a View a pointer and Commit a pointer swap. A
// background savepoint writes new nodes to free pages and then replaces the
// manifest. The block log is the write-ahead log: after a crash the store opens
// at its last savepoint and the caller replays blocks.
//
// docs/state-store.md describes recovery and limits, and docs/specification/disk-formats.md the format.
package state
