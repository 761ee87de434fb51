package link

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

// Every field is drawn, so one that is added to a target or a path and not encoded fails this.
func TestAnOrderArrivesWholeButForThePassesOfVerifiersElsewhere(t *testing.T) {
	rng := rand.New(rand.NewSource(1))
	draw := func(into any) {
		drawn, _ := quick.Value(reflect.TypeOf(into).Elem(), rng)
		reflect.ValueOf(into).Elem().Set(drawn)
	}
	fleet := NewFleet([]Verifier{{ID: "here"}, {ID: "elsewhere"}})
	var got Order
	for range 20 {
		sent := Order{
			Challenge: api.Challenge{ID: "id", Token: "token", SubjectKey: "key", Data: "data", PatienceMs: 7, Verifiers: make([]api.Target, 2)},
			Prepare:   true, OriginNs: rng.Int63(), GivenNs: rng.Int63(), Job: []byte("job"), Browser: new(Browser),
		}
		draw(sent.Browser)
		targets := sent.Challenge.Verifiers
		for i := range targets {
			draw(&targets[i])
			targets[i].ID, targets[i].UDP = fleet.At(i).ID, "" // The fleet has its address.
		}
		encoded := sent.appendTo(nil, fleet, []bool{true, false})
		require.NoError(t, got.read(encoded, fleet))
		targets[1].Pass, targets[1].WebSocket = blankPass, ""
		require.Equal(t, sent, got)
		require.Error(t, got.read(encoded[:len(encoded)/2], fleet))
	}
}
