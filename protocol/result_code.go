package protocol

import "fmt"

// ResultCode is the committed outcome of a transaction. Only the number is
// hashed, never its name.
type ResultCode uint8

// The result codes. Values are frozen.
const (
	ResultSucceeded         ResultCode = 0
	ResultInsufficientFunds ResultCode = 1
)

var resultNames = [...]string{
	ResultSucceeded:         "succeeded",
	ResultInsufficientFunds: "insufficient_funds",
}

func (c ResultCode) String() string {
	if int(c) < len(resultNames) {
		return resultNames[c]
	}
	return fmt.Sprintf("result_%d", uint8(c))
}
