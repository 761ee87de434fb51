package credit

// A Rule is the reason for a limit. Operators see its name.
type Rule uint8

// The rules. docs/admission.md explains them.
const (
	NoLimit Rule = iota
	Rush
	Stall
	Fall
	Standing
	Overflow
	SlowProvers
	// Rules is how many there are.
	Rules
)

func (r Rule) String() string {
	return [Rules]string{"none", "rush", "stall", "fall", "standing", "overflow", "slow_provers"}[r]
}
