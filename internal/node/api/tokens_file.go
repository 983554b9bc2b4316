package api

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"nerova.example/ledger/internal/operations/credentials"
	"nerova.example/ledger/protocol"
)

// tokensFile reads the grants of api.tokens_file. It is not safe for concurrent use.
type tokensFile struct {
	path     string
	readFile func(path string) ([]byte, error)
	// info describes the file as it was before grants were read. It is nil without grants.
	info   fs.FileInfo
	grants map[protocol.Hash]credentials.Grant
	// limits are those of the last successful read.
	limits map[string]credentials.ClientLimit
}

// loadGrants returns the grants that apply now, also with an error. They are the
// valid lines, so that a typing error neither undoes a revocation nor locks out
// other clients. An unreadable file has none if it may hold a new revocation.
func (f *tokensFile) loadGrants() (map[protocol.Hash]credentials.Grant, error) {
	info, err := os.Stat(f.path)
	if err != nil {
		if !errors.Is(err, syscall.ENOMEM) && !errors.Is(err, syscall.EIO) {
			f.info, f.grants = nil, nil
		}
		return f.grants, err
	}
	text, err := f.readFile(f.path)
	switch {
	case err == nil:
		f.info = info
		var grantsError, limitsError error
		f.grants, grantsError = credentials.ParseTokens(string(text))
		f.limits, limitsError = credentials.ParseClientLimits(string(text))
		err = errors.Join(grantsError, limitsError)
	case !isSameFileVersion(info, f.info):
		f.info, f.grants = nil, nil
	}
	return f.grants, err
}
