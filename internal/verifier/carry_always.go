//go:build alwayscarry

package verifier

// With the build tag alwayscarry, a verifier carries whenever it may, so that tests and attacks meet carried answers at any
// load. It halves the verifier's work, but is off because it triples the judge's and each record's size. Never release such
// a build. See journal/small-verifiers.md.
const alwaysCarry = true
