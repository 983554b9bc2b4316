package daemon

import (
	"context"
	"encoding/hex"
	"net/http"
	"net/url"

	"nerova.example/ledger/internal/operations/upgrade"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/codec"
	"nerova.example/ledger/protocol/trie"
)

// Other releases call these paths, so their encodings never change.
const (
	pinPath         = "/replay/pin"
	proofsPath      = "/replay/proofs"
	requestArgument = "request"
)

type proofRequest struct {
	height uint64
	keys   []protocol.Hash
}

func (p proofRequest) EncodeTo(w *codec.Writer) {
	w.Uint64(p.height)
	codec.WriteList(w, p.keys)
}

func readProofRequest(r *codec.Reader) proofRequest {
	return proofRequest{height: r.Uint64(), keys: codec.ReadList(r, upgrade.MaxProofCount, protocol.HashSize, protocol.ReadHash)}
}

type proofList []*trie.Proof

func (p proofList) EncodeTo(w *codec.Writer) { codec.WriteList(w, p) }

func readProofList(r *codec.Reader) proofList {
	return codec.ReadList(r, upgrade.MaxProofCount, 1, trie.ReadProof)
}

func registerReplay(mux *http.ServeMux, source upgrade.Source) {
	registerEncodedHandler(mux, pinPath, func(request *http.Request) (codec.Encoder, error) { return source.PinNextBlock(request.Context()) })
	registerEncodedHandler(mux, proofsPath, func(request *http.Request) (codec.Encoder, error) {
		encoded, err := hex.DecodeString(request.FormValue(requestArgument))
		if err != nil {
			return nil, err
		}
		decoded, err := codec.Decode(encoded, readProofRequest)
		if err != nil {
			return nil, err
		}
		proofs, err := source.ProvePinnedKeys(request.Context(), decoded.height, decoded.keys)
		return proofList(proofs), err
	})
}

func registerEncodedHandler(mux *http.ServeMux, path string, handle func(*http.Request) (codec.Encoder, error)) {
	mux.HandleFunc("POST "+path, func(w http.ResponseWriter, request *http.Request) {
		if response, err := handle(request); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		} else {
			_, _ = w.Write(codec.Encode(response)) // The caller detects a truncated response.
		}
	})
}

// ReplaySource is the upgrade.Source of the node that runs in Home.
type ReplaySource struct{ Home string }

// PinNextBlock implements upgrade.Source.
func (s ReplaySource) PinNextBlock(ctx context.Context) (upgrade.CommittedBlock, error) {
	body, err := CallAdministration(ctx, s.Home, pinPath, nil)
	if err != nil {
		return upgrade.CommittedBlock{}, err
	}
	return codec.Decode(body, upgrade.ReadCommittedBlock)
}

// ProvePinnedKeys implements upgrade.Source.
func (s ReplaySource) ProvePinnedKeys(ctx context.Context, height uint64, keys []protocol.Hash) ([]*trie.Proof, error) {
	request := hex.EncodeToString(codec.Encode(proofRequest{height: height, keys: keys}))
	body, err := CallAdministration(ctx, s.Home, proofsPath, url.Values{requestArgument: {request}})
	if err != nil {
		return nil, err
	}
	return codec.Decode(body, readProofList)
}
