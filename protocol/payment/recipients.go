package payment

// ValidateRecipients rejects a payment into an account from which anyone can spend.
func (p Payment) ValidateRecipients() error {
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
