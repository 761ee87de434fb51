package catalog

// Disputes are the survey's conflicts that have set nobody aside, kept by "timer/prover".
var Disputes = NewKind[Dispute]("dispute").Unlisted()

// A Dispute is a round trip between two machines that was too short for their listings. It belongs to the machines,
// and outlasts those listings.
type Dispute struct {
	Timer         string `json:"timer"`
	TimerListing  string `json:"timer_listing"`
	Prover        string `json:"prover"`
	ProverListing string `json:"prover_listing"`
	RTTNanos      int64  `json:"rtt_ns"`
	SeenMs        int64  `json:"seen_ms"`
}

// ForgetDisputes is for a verifier whose machine is no longer the one, or no longer in the place, that was timed.
func ForgetDisputes(tx *Tx, verifier string) {
	for id, d := range Disputes.All(tx.Snapshot(), "") {
		if d.Timer == verifier || d.Prover == verifier {
			Disputes.Delete(tx, id)
		}
	}
}
