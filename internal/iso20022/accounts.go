package iso20022

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/internal/platform/csvfile"
	"nerova.example/ledger/protocol"
)

var (
	bicPattern  = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	ibanPattern = regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[A-Z0-9]{11,30}$`)
)

// Accounts maps IBANs, BICs, clearing member IDs and other account numbers to addresses. The zero value maps nothing.
type Accounts struct {
	parties map[string]*Party
	// byAddress lists the parties of each address in the order of the file.
	byAddress map[protocol.Address][]*Party
}

// normalizeIdentifier removes the spaces of a printed IBAN, and the branch code that means a BIC's head office.
func normalizeIdentifier(identifier string) string {
	identifier = strings.ToUpper(strings.Join(strings.Fields(identifier), ""))
	if len(identifier) == 11 && bicPattern.MatchString(identifier) {
		return strings.TrimSuffix(identifier, "XXX")
	}
	return identifier
}

// LoadAccounts is ReadAccounts for the file at path.
func LoadAccounts(path string) (*Accounts, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	accounts, err := ReadAccounts(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return accounts, nil
}

// ReadAccounts reads a CSV file with the columns identifier and address.
func ReadAccounts(input io.Reader) (*Accounts, error) {
	accounts := &Accounts{parties: map[string]*Party{}, byAddress: map[protocol.Address][]*Party{}}
	err := csvfile.VisitColumns(input, []string{"identifier", "address"}, func(cells []string) error {
		identifier := strings.Clone(normalizeIdentifier(cells[0]))
		address, err := protocol.ParseRecipient(cells[1])
		switch earlier := accounts.parties[identifier]; {
		case identifier == "":
			return errors.New("identifier is empty")
		case err != nil:
			return err
		case earlier == nil:
			party := &Party{identifier, address}
			accounts.parties[identifier], accounts.byAddress[address] = party, append(accounts.byAddress[address], party)
		case earlier.Address != address:
			return fmt.Errorf("identifier %.40q has the address %s, and in an earlier row %s", identifier, address, earlier.Address)
		}
		return nil
	})
	if err == nil && len(accounts.parties) == 0 {
		err = errors.New("the file has no row below its header")
	}
	return accounts, err
}

// FindParty returns the party with identifier in any spelling, or nil. The BIC of a branch without a row has that of its head office.
func (a *Accounts) FindParty(identifier string) *Party {
	identifier = normalizeIdentifier(identifier)
	party := a.parties[identifier]
	if party == nil && len(identifier) == 11 && bicPattern.MatchString(identifier) {
		return a.parties[identifier[:8]]
	}
	return party
}

// findIdentifier returns the identifier of address that matches pattern, or "" unless there is exactly one.
func (a *Accounts) findIdentifier(address protocol.Address, pattern *regexp.Regexp) (identifier string) {
	for _, party := range a.byAddress[address] {
		if !pattern.MatchString(party.Identifier) {
			continue
		} else if identifier != "" {
			return ""
		}
		identifier = party.Identifier
	}
	return identifier
}

// listParties returns the distinct accounts of identifiers, in their order.
func (a *Accounts) listParties(identifiers []string) (parties []*Party) {
	for _, identifier := range identifiers {
		party := a.FindParty(identifier)
		if party != nil && !slices.ContainsFunc(parties, func(earlier *Party) bool { return earlier.Address == party.Address }) {
			parties = append(parties, party)
		}
	}
	return parties
}

// selectParty returns the party of the first of identifiers that has one, or else a reason with code. role names it in that reason.
func (a *Accounts) selectParty(identifiers []string, code, role string) (*Party, *Reason) {
	for _, identifier := range identifiers {
		if party := a.FindParty(identifier); party != nil {
			return party, nil
		}
	}
	if len(identifiers) == 0 {
		return nil, NewReason(code, "the message has no account or agent of the %s", role)
	}
	return nil, NewReason(code, "the accounts file has no row for the %s: %s", role, strings.Join(identifiers, ", "))
}

// listAgents returns the BIC and the clearing member ID of each of agents.
func (f *fieldReader) listAgents(agents ...*element) (identifiers []string) {
	for _, agent := range agents {
		institution := f.findElement(agent, "FinInstnId")
		identifiers = appendIdentifiers(identifiers,
			f.readIdentifier(institution, "BICFI"), f.readIdentifier(institution, "BIC"), f.readIdentifier(institution, "ClrSysMmbId", "MmbId"))
	}
	return identifiers
}

// listAccount returns the IBAN of account, or its other number with and then without each of agents as a prefix.
func (f *fieldReader) listAccount(account *element, agents []string) (identifiers []string) {
	iban, number := normalizeIdentifier(f.readText(account, "Id", "IBAN")), f.readIdentifier(account, "Id", "Othr", "Id")
	if len(iban) > maxIdentifierLength || iban != "" && number != "" {
		f.failf(CodeFormat, "%s has an IBAN of over %d characters, or both an IBAN and another number", account.name, maxIdentifierLength)
		return nil
	} else if number != "" {
		for _, agent := range agents {
			identifiers = appendIdentifiers(identifiers, agent+"/"+number)
		}
	}
	return appendIdentifiers(identifiers, cmp.Or(iban, number))
}

func appendIdentifiers(identifiers []string, texts ...string) []string {
	for _, text := range texts {
		if text != "" {
			identifiers = append(identifiers, normalizeIdentifier(text))
		}
	}
	return identifiers
}
