// Command outbox adds the payments on its standard input to a database, and pays
// each record exactly once, wherever it crashes. docs/exactly-once.md explains it.
package main

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/csv"
	"encoding/pem"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"syscall"
	"time"

	"nerova.example/ledger/client"
	"nerova.example/ledger/protocol"
	"nerova.example/ledger/protocol/reference"
)

var (
	nodes             = flag.String("nodes", "", "comma-separated API addresses; $NEROVA_TOKEN is their token")
	genesisHash       = flag.String("genesis", "", "trusted genesis hash")
	trustsNodeState   = flag.Bool("trust-node-state", false, "accept key statuses without proofs, which a token that is limited to accounts needs")
	keyPath           = flag.String("key", "", "key file of the paying account")
	databaseDirectory = flag.String("database", "", "existing directory of the database")
	validity          = flag.Duration("validity", 2*time.Minute, "time from signing to expiry")
	crashStep         = flag.String("crash-after", "", "step after which the process kills itself, to demonstrate recovery")
)

func main() {
	flag.Parse()
	if err := runOutbox(); err != nil {
		log.Fatal(err)
	}
}

func runOutbox() (err error) {
	o := &outbox{validity: *validity, nextKey: protocol.IdempotencyKey{Series: client.GenerateSeries()}, reportStep: printStep}
	if o.signer, err = loadKey(*keyPath); err != nil {
		return fmt.Errorf("-key: %w", err)
	}
	if o.database, err = openDatabase(*databaseDirectory); err != nil {
		return fmt.Errorf("-database: %w", err)
	}
	if err := o.connectLedger(); err != nil {
		return err
	}
	defer o.ledger.Close()
	if err := addInput(o); err != nil {
		return err
	}
	return o.payPending(context.Background())
}

func (o *outbox) connectLedger() (err error) {
	config := client.Config{Endpoints: strings.Split(*nodes, ","), Token: os.Getenv("NEROVA_TOKEN"), TrustsNodeState: *trustsNodeState}
	if err := config.Genesis.UnmarshalText([]byte(*genesisHash)); err != nil {
		return fmt.Errorf("-genesis: %w", err)
	}
	o.nodeCount = len(config.Endpoints)
	o.ledger, err = client.New(config)
	return err
}

// addInput reads rows of a payment ID, an address and a count of the smallest unit of asset 0.
func addInput(o *outbox) error {
	reader := csv.NewReader(os.Stdin)
	reader.FieldsPerRecord = 3
	rows, err := reader.ReadAll()
	if err != nil {
		return err
	}
	for index, row := range rows {
		recipient, addressError := protocol.ParseRecipient(row[1])
		amount, amountError := protocol.ParseDecimal(row[2], 0)
		if amountError == nil && amount.IsZero() {
			amountError = errors.New("amount is 0")
		}
		if err := errors.Join(reference.Validate(row[0]), addressError, amountError); err != nil {
			return fmt.Errorf("row %d: %w", index+1, err)
		}
		if err := o.addPayment(row[0], protocol.Transfer{To: recipient, Amount: amount}); err != nil {
			return err
		}
	}
	return nil
}

func printStep(r *record, step string) {
	fmt.Printf("%q %s\n", r.ID, step)
	if step == *crashStep {
		log.Fatal(syscall.Kill(os.Getpid(), syscall.SIGKILL))
	}
}

// loadKey reads a file of `nerova key create`, which is PKCS #8 in PEM.
func loadKey(path string) (*protocol.PrivateKey, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(contents); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
			return protocol.NewKeyFromSeed([protocol.SeedSize]byte(key.Seed())), nil
		}
	}
	return nil, fmt.Errorf("%s holds no Ed25519 private key", path)
}
