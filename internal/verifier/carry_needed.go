//go:build !alwayscarry

package verifier

const alwaysCarry = false
