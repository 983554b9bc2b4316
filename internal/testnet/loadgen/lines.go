package loadgen

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
)

// maxLineSize bounds one line of a trace or history in bytes.
const maxLineSize = 1 << 20

// readLines applies parse to each non-blank line of a file. parse gets the count
// of non-blank lines so far; errors name the line number that an editor shows.
func readLines[T any](path string, parse func(line uint64, text []byte) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var zero T
		file, err := os.Open(path)
		if err != nil {
			yield(zero, err)
			return
		}
		defer func() { _ = file.Close() }()
		scanner := bufio.NewScanner(file)
		scanner.Buffer(make([]byte, 64<<10), maxLineSize)
		var fileLine, line uint64
		for err == nil && scanner.Scan() {
			fileLine++
			text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff")))
			if len(text) == 0 {
				continue
			}
			line++
			var value T
			if value, err = parse(line, text); err == nil && !yield(value, nil) {
				return
			}
		}
		if err != nil {
			yield(zero, fmt.Errorf("%s line %d: %w", path, fileLine, err))
		} else if err := scanner.Err(); err != nil {
			yield(zero, fmt.Errorf("%s line %d (maximum %d bytes): %w", path, fileLine+1, maxLineSize, err))
		}
	}
}

// writeLines creates a JSON Lines file from the values that write encodes.
func writeLines(path string, write func(*json.Encoder) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriterSize(file, 256<<10)
	return errors.Join(write(json.NewEncoder(buffer)), buffer.Flush(), file.Close())
}
