package csvfile

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"nerova.example/ledger/protocol"
)

// A title is accepted only if it has the grammar of a description, so a word that
// these lists lack causes a refusal. journal/csv-ambiguous-amounts.md has the alternatives.
var (
	titleTokenPattern = regexp.MustCompile(`[\pL\pM\pN]+(?:[.,:/'’-][0-9]+)*|[\pS*%(\[]`)
	// dateOrCountPattern matches 17, 2027-01-05 and 10:30.
	dateOrCountPattern = regexp.MustCompile(`^[0-9]+([.,:/'’-][0-9]+)*$`)
	// powerOfTenPattern matches 000, X100, 1,000, 0.01 and 1/100.
	powerOfTenPattern = regexp.MustCompile(`^\pL*(0{3,}|(1[/:])?(10{2,}|[01]+([.,'’]000)+)([.,]0+)?|0[.,]0*1)$`)
	namePattern       = regexp.MustCompile(`^\p{Lu}.`)
	// subjectWords say what a file lists, for whom, or when.
	subjectWords = strings.Fields(`
		account accounts approved batch bonus bonuses confidential contractor contractors created creditors customer customers daily date
		department disbursements dividend dividends due employee employees expense expenses export exported fees file final generated
		invoice invoices legs list month monthly no number opening order orders outgoing page pay payable payables payer payment payments
		payout payouts payroll period prepared quarter quarterly refunds region regions reimbursements remittance rent report run salaries
		salary schedule settlement settlements sheet staff supplier suppliers transfer transfers treasury vendor vendors wages week weekly
		january february march april may june july august september october november december jan feb mar apr jun jul aug sep sept oct nov dec
		ag bank bv co company corp corporation gmbh group inc limited llc ltd nv plc sa`)
	// denominationWords are fractions and multiples of currencies, which a title can capitalize like a name.
	denominationWords = strings.Fields(`
		agora agorot aurar baisa bani cent centavo centavos centen centesimi centesimo centime centimes centimo centimos céntimo céntimos
		cêntimos centy ct cts fen fillér fils groschen grosz grosze groszy halala halalas haléře haléřů heller jiao kobo kopeck kopecks kopek
		kopeks kurus kuruş lepta lipa millime millimes minor ore øre öre paisa paise penny pesewas pfennig piaster piasters piastre piastres
		rappen rp satang satoshi satoshis sats sen sent sentti stotinki subunit subunits tetri tiyin units копеек копейки
		butut bututs centai centais centesimos centésimo centésimos centi centiem centov centów centů cenți centų chetrum chetrums chhertum
		dirams eyrir haliere halierov iraimbilanja kapeyka khoums kopeken kopiyka kopiyky laari lisente lumas möngö ngwee oyra paras
		pesewa poisha pyas qapik qəpik qindarka qirsh santeem santim santimat santimi santims santīmi santīmos santīms seniti senti
		sentimo sentimos sentit senttiä stotin stotinka stotinov tambala tennesi tiyn toea tyiyn λεπτά копійки копійок стотинки центов центы
		miliony miljoni miljoonaa milyon tisíc tisíce tisoč tisuća tuhandetes tuhansina tuhat tuhatta tūkst tūkstančiais tūkstoši tūkstošos
		tysiące tysiącach tysięcy þúsund χιλιάδες εκατομμύρια тис тисяч хиляди
		billion billions bn crore crores duizend duizenden ezer hundert hundred hundreds hundredths kilo lac lacs lakh lakhs mia migliaia mil mila
		miles milhares milhões miliardi milioni miljoen miljoenen miljoner mill mille milliarden milliards millier milliers million millionen
		millioner millones mio mld mln mn mrd tausend tausende thous thousand thousandths ths tis tsd tusen tusind tys млн тыс тысяч`)
	connectingWords = strings.Fields("= | all and as at by for from of on our the to")
	// unitContextWords can introduce a unit, like a currency.
	unitContextWords = strings.Fields("( [ amount amounts are balance balances currency en figures in per total unit value values")
)

// findPossibleUnit returns a word of a title's cell that may state a unit, or "". An unknown word
// passes only as part of a name: it is capitalized, the cell has a subject such as "payroll" or a
// date, and any mention of a currency or of amounts comes after both the name and a subject.
func (t *table) findPossibleUnit(cell string) string {
	var firstName, phraseName string
	var hasSubject, hasUnitContext bool
	for _, word := range titleTokenPattern.FindAllString(cell, -1) {
		switch lowerCase := strings.ToLower(word); {
		case powerOfTenPattern.MatchString(word), slices.Contains(denominationWords, lowerCase) && !t.codes[strings.ToUpper(word)]:
			return word
		case isCurrencySymbol(word) && !slices.ContainsFunc(t.options.Assets, func(asset protocol.Asset) bool { return isUnitOf(asset, word) }):
			return word
		case t.isCurrencyInTitle(word) || slices.Contains(unitContextWords, lowerCase):
			hasUnitContext = true
		case dateOrCountPattern.MatchString(word) || isAddress(word) || slices.Contains(subjectWords, lowerCase):
			hasSubject, phraseName = true, ""
		case slices.Contains(connectingWords, lowerCase):
		case namePattern.MatchString(word) && !t.containsAssetCode(word):
			firstName, phraseName = cmp.Or(firstName, word), word
		default:
			return word
		}
		if hasUnitContext && phraseName != "" {
			return phraseName
		}
	}
	if hasSubject {
		return ""
	}
	return firstName
}

// containsAssetCode recognizes words such as MEUR and Eurocent.
func (t *table) containsAssetCode(word string) bool {
	word = strings.ToUpper(word)
	for index := range len(word) {
		if t.codes[word[:index]] || t.codes[word[index:]] {
			return true
		}
	}
	return false
}
