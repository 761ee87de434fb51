// Package evidence is for those who rely on verdicts. Gate decides whether one lets a subject
// through. Export copies a tenant's history to a file, and Verify checks that file with no access
// to the service.
package evidence
