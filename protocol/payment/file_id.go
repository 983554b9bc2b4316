package payment

import (
	"fmt"
	"regexp"
	"strings"
)

// localMonths are the ASCII names and abbreviations of months in the other languages of spreadsheets that use the Latin script.
const localMonths = `
	januar februar mrz maerz mai juni juli okt oktober dez dezember
	janv janvier fevr fevrier mars avr avril juin juil juillet aout septembre octobre novembre
	ene enero febrero marzo abr abril mayo junio julio ago agosto septiembre setiembre octubre noviembre dic diciembre
	gen gennaio febbraio aprile mag maggio giu giugno lug luglio set settembre ott ottobre dicembre
	janeiro fev fevereiro maio junho julho setembro out outubro novembro dezembro
	januari februari mrt maart mei augustus augusti maj marts des desember
	tammi helmi maalis huhti touko elo syys loka marras joulu
	sty lut kwi cze lip sie wrz lis gru styczen luty marzec czerwiec lipiec listopad
	led leden dub duben srp srpen pro prosinec febr szept aug
	ian iun iul noi ianuarie februarie martie aprilie iunie iulie septembrie octombrie noiembrie decembrie
	oca ocak mart nis nisan haz haziran tem temmuz eyl eki ekim kas ara
	sij velj tra svi ruj stu peb agu agt agustus mac ogos dis`

var localDateSyntax = regexp.MustCompile(`^(` + formatDatePattern(`(`+strings.Join(strings.Fields(localMonths), "|")+`)`) + `)\.?([ t]` + timePattern + `)?$`)

var monthNames = func() map[string]bool {
	names := map[string]bool{}
	for _, name := range strings.Fields(localMonths + " jan january feb february mar march apr april may jun june jul july august sep sept september oct october nov november dec december") {
		names[name] = true
	}
	return names
}()

func isLetter(character rune) bool { return 'a' <= character && character <= 'z' }

// findFirstWord returns the first run of letters, which may be empty.
func findFirstWord(lowerCase string) string {
	lowerCase = strings.TrimLeftFunc(lowerCase, func(character rune) bool { return !isLetter(character) })
	return strings.TrimSuffix(lowerCase, strings.TrimLeftFunc(lowerCase, isLetter))
}

// isMonth also accepts the "t" that joins a time to the month.
func isMonth(word string) bool { return monthNames[word] || monthNames[strings.TrimSuffix(word, "t")] }

// mayBeConverted spares most IDs the patterns, which take up to 10 µs. The first word of a converted value
// is a month, an exponent's "e" or part of a time, and a value without a word is converted unless it is a plain integer.
func mayBeConverted(lowerCase string) bool {
	switch word := findFirstWord(lowerCase); word {
	case "":
		return !integerSyntax.MatchString(lowerCase)
	case "e", "t", "z", "am", "pm":
		return true
	default:
		return isMonth(word)
	}
}

// ParseFileID is ParseID for a file that a spreadsheet in any language may have saved.
func ParseFileID(text string) (ID, error) {
	if lowerCase := strings.ToLower(text); isMonth(findFirstWord(lowerCase)) && localDateSyntax.MatchString(lowerCase) {
		return ID{}, fmt.Errorf("payment ID %q reads as a date in some languages, so a spreadsheet would respell it: "+
			"if it was never paid, add a prefix such as \"inv-\"; otherwise restore the spelling with which it was paid", text)
	}
	return ParseID(text)
}
