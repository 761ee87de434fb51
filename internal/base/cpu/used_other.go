//go:build !unix

package cpu

import "time"

// used is not measured here. Clients then go by how long their asks wait.
func used() time.Duration { return 0 }
