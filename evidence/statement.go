package evidence

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/signed"
)

// A statement's file has its text, statementRule, its token on one line, and an extract of the verdicts that it cites.
const statementRule = "\n----- The signature and the evidence follow. They are for programs to read. -----\n"

// MaxStatementBytes is more than the largest statement's file takes.
const MaxStatementBytes = 512 << 20

// statementTries bounds how often a statement is asked for again, because a verdict that it cites has gone meanwhile.
const statementTries = 10

var errCitationGone = errors.New("one was erased or expired while the statement was made: try again")

// WriteStatement writes a residency statement, with all that VerifyStatement needs.
func WriteStatement(ctx context.Context, service *client.Client, to io.Writer, query api.StatementQuery) (*api.Statement, error) {
	for try := 1; ; try++ {
		if statement, err := writeStatement(ctx, service, to, query); !errors.Is(err, errCitationGone) || try == statementTries {
			return statement, err
		}
	}
}

// writeStatement writes nothing unless it has every verdict that the statement cites.
func writeStatement(ctx context.Context, service *client.Client, to io.Writer, query api.StatementQuery) (*api.Statement, error) {
	answer, err := patiently(ctx, func(ctx context.Context) (api.SignedStatement, error) { return service.FleetStatement(ctx, query) })
	if err != nil {
		return nil, err
	}
	claims, _, err := signed.Peek[api.Statement](answer.Token)
	if err != nil {
		return nil, err
	}
	options := ExtractOptions{Checkpoint: &claims.Checkpoint}
	for _, c := range citationsOf(claims) {
		options.Challenges = append(options.Challenges, c.challenge)
	}
	if len(options.Challenges) == 0 {
		options.After = claims.Checkpoint.Head.Seq // Selecting nothing would keep all.
	}
	extract, err := extractWhole(ctx, service, options)
	if err != nil {
		return nil, fmt.Errorf("the verdicts that the statement cites: %w", err)
	}
	_, err = io.Copy(to, io.MultiReader(strings.NewReader(answer.Text+statementRule+answer.Token+"\n"), extract))
	return claims, err
}

// extractWhole returns errCitationGone unless it finds each of the challenges' verdicts, unredacted.
func extractWhole(ctx context.Context, service *client.Client, options ExtractOptions) (*bytes.Buffer, error) {
	extract := new(bytes.Buffer)
	_, err := Extract(ctx, service, extract, options)
	if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.CodeNotFound {
		return nil, errCitationGone
	} else if err != nil {
		return nil, err
	}
	verdicts, _ := contentsOf(extract.Bytes())
	if slices.ContainsFunc(options.Challenges, func(id string) bool { return verdicts[id] == nil || verdicts[id].Redacted != nil }) {
		return nil, errCitationGone
	}
	return extract, nil
}

// contentsOf returns a sound extract's verdicts, by challenge, and its keys.
func contentsOf(extract []byte) (verdicts map[string]*entry, keys []api.JWK) {
	verdicts = map[string]*entry{}
	for each := range bytes.Lines(extract) {
		if l, _ := parseLine(trimLine(each)); l.Verdict != nil {
			verdicts[l.Verdict.Challenge] = l.Verdict
		} else if l.End != nil {
			keys = l.End.Keys
		}
	}
	return verdicts, keys
}

// IsStatement tells a statement's file by its first 32 bytes.
func IsStatement(file []byte) bool {
	return bytes.HasPrefix(trimLine(file), []byte(api.StatementTitle))
}

// A citation is what a statement says of a verdict.
type citation struct {
	challenge string
	of        *api.ServerStatement
	outcome   api.Outcome // or empty for any
}

func citationsOf(s *api.Statement) (cited []citation) {
	servers := map[string]*api.ServerStatement{}
	for i := range s.Servers {
		server := &s.Servers[i]
		if servers[server.Enrolment] = server; server.Challenge != "" {
			cited = append(cited, citation{server.Challenge, server, api.Confirmed})
		}
	}
	for _, incident := range s.Incidents {
		c := citation{challenge: incident.Challenge, of: cmp.Or(servers[incident.Enrolment], &api.ServerStatement{})}
		if incident.State == api.StateOutside {
			c.outcome = api.Rejected
		}
		if c.challenge != "" {
			cited = append(cited, c)
		}
	}
	return cited
}

func (c citation) check(e *entry, s *api.Statement) error {
	if e == nil || e.Redacted != nil {
		return errors.New("it is not in the file, or has been erased")
	}
	rec, err := record.Decode(e.Body)
	switch {
	case err != nil:
		return err
	case e.Subject != c.of.Name || e.Region != c.of.Region || !strings.HasPrefix(e.Context, api.ServerContext+c.of.Enrolment):
		return errors.New("it is of another server or region")
	case c.outcome != "" && e.Outcome != c.outcome:
		return fmt.Errorf("it is %s, and not %s", e.Outcome, c.outcome)
	case (c.outcome == api.Confirmed || s.CitesOnlyPeriod) && (e.SavedMs < s.From.UnixMilli() || e.SavedMs > s.To.UnixMilli()):
		return errors.New("it is not from the period")
	case c.outcome != api.Confirmed:
		return nil
	case rec.Challenge.Proof() != c.of.Proof || len(rec.Challenge.Policy.Waive) > 0:
		return fmt.Errorf("it is not a proof of %s under the default rule", c.of.Proof)
	case len(c.of.Commitments) > 0 && !slices.ContainsFunc(c.of.Commitments, func(use api.CommitmentUse) bool {
		return rec.Challenge.Data != nil && use.Data == rec.Challenge.Data.String()
	}):
		return errors.New("it proves another commitment than those listed for the server")
	case !slices.ContainsFunc(s.Borders, func(use api.BorderUse) bool {
		return use.Region == e.Region && use.Hash == hex.EncodeToString(rec.Challenge.RegionHash[:])
	}):
		return errors.New("it was judged by a border that is not listed")
	}
	return nil
}

// CheckedStatement is a statement that passed.
type CheckedStatement struct {
	Statement *api.Statement `json:"statement"`
	// Cited counts its cited verdicts by outcome.
	Cited map[api.Outcome]uint64 `json:"cited"`
}

// splitStatement also undoes what an editor or a mail program on Windows does to a text file.
func splitStatement(file []byte) (text, token, extract []byte, err error) {
	file = bytes.ReplaceAll(trimLine(file), []byte("\r\n"), []byte("\n"))
	text, rest, ruled := bytes.Cut(file, []byte(statementRule))
	token, extract, whole := bytes.Cut(rest, []byte("\n"))
	if !ruled || !whole {
		return nil, nil, nil, &FlawError{1 + bytes.Count(file, []byte("\n")), errors.New("the statement has no signature and evidence: it was cut short")}
	}
	return text, token, extract, nil
}

// VerifyStatement checks that the service signed a statement's text for a checkpoint of the tenant's log, and that each
// verdict which it cites is in that log, is what the statement says, and follows from its reports. It cannot check the
// statement's times and counts, or that no incident is missing. If the file is at fault the error is a *FlawError.
func VerifyStatement(ctx context.Context, file []byte, options VerifyOptions) (*CheckedStatement, error) {
	text, token, extract, err := splitStatement(file)
	if err != nil {
		return nil, err
	}
	tokenLine := bytes.Count(text, []byte("\n")) + 3
	ofExtract := options
	ofExtract.AllowIncomplete = true // The signed statement names the verdicts that must be there.
	ofExtract.Until = time.Time{}    // It also has its own end, which may be long before its extract was made.
	summary, err := Verify(ctx, bytes.NewReader(extract), ofExtract)
	if flaw, flawed := errors.AsType[*FlawError](err); flawed {
		flaw.Line += tokenLine
	}
	if err != nil {
		return nil, err
	}
	verdicts, keys := contentsOf(extract)
	s, err := signed.Open[api.Statement](string(token), keys, api.StatementType)
	if err == nil {
		err = checkStatement(s, text, summary, verdicts, options.Lab)
	}
	if err == nil {
		err = checkBorders(s, options.Borders)
	}
	if err == nil && s.To.Before(options.Until) {
		err = fmt.Errorf("its period ends at %s, before %s", s.To.Format(time.RFC3339), options.Until.Format(time.RFC3339))
	}
	if err != nil {
		return nil, &FlawError{tokenLine, fmt.Errorf("the statement: %w", err)}
	}
	return &CheckedStatement{s, summary.Outcomes}, nil
}

func checkStatement(s *api.Statement, text []byte, extract *Summary, verdicts map[string]*entry, lab bool) error {
	switch hash := sha256.Sum256(text); {
	case s.Version < 1 || s.Version > api.StatementVersion:
		return fmt.Errorf("its version %d is unknown to this program", s.Version)
	case s.TextHash != hex.EncodeToString(hash[:]):
		return errors.New("its text is not the one that was signed")
	case s.Tenant != extract.Tenant || s.Checkpoint.Size != extract.Size || s.Checkpoint.Root.String() != extract.Root:
		return errors.New("its evidence is from another checkpoint than the one that it was signed for")
	case s.Speed < api.LeastSpeed && !lab:
		return ErrLab
	}
	uncited := maps.Clone(verdicts)
	for _, c := range citationsOf(s) {
		if err := c.check(verdicts[c.challenge], s); err != nil {
			return fmt.Errorf("it cites the verdict %s for %s, but %w", c.challenge, c.of.Name, err)
		}
		delete(uncited, c.challenge)
	}
	if len(uncited) > 0 {
		return fmt.Errorf("its evidence has verdicts that it does not cite, such as %s", slices.Min(slices.Collect(maps.Keys(uncited))))
	}
	return nil
}

// A BorderPin is a border that a statement may use for a region.
type BorderPin struct {
	Region string
	// Version is its hash in hexadecimal, or api.SharedBorder for any that the operator has shared under that name.
	Version string
}

// ParseBorderPin reads REGION=HASH or REGION=shared.
func ParseBorderPin(text string) (BorderPin, error) {
	region, version, _ := strings.Cut(strings.TrimSpace(text), "=")
	pin := BorderPin{region, strings.ToLower(version)}
	hash, err := hex.DecodeString(pin.Version)
	if region == "" || pin.Version != string(api.SharedBorder) && (err != nil || len(hash) != sha256.Size) {
		return pin, fmt.Errorf("the border %.100q must be REGION=shared, or REGION= and the 64 digits of a version's hash", text)
	}
	return pin, nil
}

// checkBorders requires a pin for every border and every server's region, if there are any. Or a tenant could use another name.
func checkBorders(s *api.Statement, pins []BorderPin) error {
	if len(pins) == 0 {
		return nil
	}
	for _, use := range s.Borders {
		shared := use.Owner == api.SharedBorder && slices.Contains(pins, BorderPin{use.Region, string(api.SharedBorder)})
		if !shared && !slices.Contains(pins, BorderPin{use.Region, use.Hash}) {
			return fmt.Errorf("it uses the border %s=%s, which is not one of those given: %s", use.Region, use.Hash, use.Describe())
		}
	}
	for _, server := range s.Servers {
		if !slices.ContainsFunc(pins, func(pin BorderPin) bool { return pin.Region == server.Region }) {
			return fmt.Errorf("%s is promised to the region %q, for which no border was given", server.Name, server.Region)
		}
	}
	return nil
}

// KeptOfStatement is KeptOf for a statement's file.
func KeptOfStatement(file []byte) (string, error) {
	_, _, extract, err := splitStatement(file)
	if err != nil {
		return "", err
	}
	return KeptOf(bytes.NewReader(extract))
}
