package payment

import "cmp"

// ValidateRecipients rejects a payment into an account from which anyone can spend,
// and a new signer for which anyone or nobody can sign.
func (p Payment) ValidateRecipients() error {
	if p.NewSigners != nil {
		return p.NewSigners.Validate()
	}
	if p.Kind == KindReserve {
		return cmp.Or(p.Hold.Payee.Validate(), p.Hold.GetResolver().Validate())
	}
	for _, leg := range p.Legs {
		if leg.To == nil {
			continue
		}
		if err := leg.To.Validate(); err != nil {
			return err
		}
	}
	return nil
}
