// Package released has only tests. They show that this source opens what each release stored.
//
// Each folder of testdata was written by that release's own program, through testdata/make.sh, and
// never changes. Its keys guard nothing. When a test here fails, keep the format or add a migration.
package released
