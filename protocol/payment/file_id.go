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

// mayBeConverted spares most IDs the patterns: a value that starts with a letter is converted only if it starts with a month.
func mayBeConverted(lowerCase string) bool {
	firstWord := strings.TrimSuffix(lowerCase, strings.TrimLeft(lowerCase, "abcdefghijklmnopqrstuvwxyz"))
	return firstWord == "" || monthNames[firstWord]
}

// ParseFileID is ParseID for a file that a spreadsheet in any language may have saved.
func ParseFileID(text string) (ID, error) {
	if lowerCase := strings.ToLower(text); mayBeConverted(lowerCase) && localDateSyntax.MatchString(lowerCase) {
		return ID{}, fmt.Errorf("payment ID %q reads as a date in some languages, so a spreadsheet would respell it: "+
			"if it was never paid, add a prefix such as \"inv-\"; otherwise restore the spelling with which it was paid", text)
	}
	return ParseID(text)
}
