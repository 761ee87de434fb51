package roll

import "regioncheck/api"

// runs has each verifier's last run before its restart, as one cell saw it. A coordinator tells none if it does not hear
// the verifier, and the next question may go to another.
type runs map[string]string

func (r runs) note(status api.Status) {
	for _, v := range status.Verifiers {
		if v.Up && v.Run != "" {
			r[v.Name] = v.Run
		}
	}
}

// isBack reports whether a verifier is up in a later run. If this cell told none, another must show the restart.
func (r runs) isBack(v api.VerifierStatus) bool {
	earlier, known := r[v.Name]
	return v.Up && (!known || v.Run != "" && v.Run != earlier)
}
