package spelling

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNamesAreTheSameOnlyWithinTheirGroup(t *testing.T) {
	groups := [][]string{
		{"Denver", "denver", "DENVER", " Denver\u00a0", "Den\u200bver", "Ｄｅｎｖｅｒ"},
		{"São Paulo", "Sa\u0303o Paulo", "SAO  PAULO", "sao-paulo", "SaoPaulo"},
		{"St. Louis", "st_louis"}, {"Gießen", "GIESSEN"}, {"İzmir", "izmir", "IZMIR"}, {"Diyarbakır", "DIYARBAKIR"},
		{"Łódź", "Lodz"}, {"Tromsø", "TROMSO"}, {"Đà Nẵng", "Da Nang"}, {"Coeur d'Alene", "Cœur d`Alene", "Coeur dʼAlene"},
		{"dc-1", "DC1", "dc−1"}, {"dc-1-2", "dc 1.2"}, {"dc-12"}, {"かな"}, {"がな"}, {"東京"}, {"京都"},
	}
	for i, group := range groups {
		for j, other := range groups {
			for _, name := range other {
				assert.Equal(t, i == j, Same(group[0], name), "%q and %q", group[0], name)
			}
		}
	}
}

func TestTheCommonestSpellingIsTheUsualOne(t *testing.T) {
	book := Usual([]string{"denver", "Denver", "Denver", "Omaha", "OMAHA"})
	for name, want := range map[string]string{"DENVER": "Denver", "omaha": "Omaha", "casper": "casper"} {
		assert.Equal(t, want, book.Of(name))
	}
}
