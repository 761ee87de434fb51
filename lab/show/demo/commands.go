package demo

import (
	"fmt"
	"path/filepath"
	"strings"

	"regioncheck/internal/geo"
	"regioncheck/lab/cluster/sandbox"
)

// exampleKey is the public key of RFC 8037, appendix A.
const exampleKey = "ed25519:11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"

// quote makes text one word for a shell.
func quote(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// showCommands prints lines to paste into another terminal. Each is indented by two spaces.
func (d *demo) showCommands() {
	d.row("\nThe cluster stays up until you press Ctrl-C. Its logs are in %s. In another terminal:\n", filepath.Join(d.dir, "logs"))
	d.row(`  export PATH=%s:"$PATH"`, quote(filepath.Dir(d.Program)))
	for _, variable := range sandbox.Env(d.URLs, d.CAFile, d.APIKeys[sandbox.Tenant]) {
		name, value, _ := strings.Cut(variable, "=")
		d.row("  export %s=%s", name, quote(value))
	}

	d.row("\nMake a check from Denver, and then from Cheyenne, Wyoming. The relay adds the distance:\n" +
		"without it this machine is next to every verifier, and the discs disagree.\n")
	slowed, lab := "", ""
	if d.Slow > 1 {
		slowed, lab = fmt.Sprintf(" --slow %g", d.Slow), " --lab"
	}
	for _, at := range []geo.Point{denver, cheyenne} {
		d.row("  regionlab relay --at %.2f,%.2f%s -- regioncheck check %s --hint %.2f,%.2f", at.Lat, at.Lon, slowed, region, denver.Lat, denver.Lon)
	}

	d.row("\nCall the API: ask for a challenge, read the audit log, and fetch the keys that verdicts are signed with.\n")
	curl := `  curl -sS --cacert "$REGIONCHECK_CA" -H "Authorization: Bearer $REGIONCHECK_API_KEY" `
	d.row(`%s%s/v1/challenges -H 'Content-Type: application/json' -d '{"region":%q,"subject":"grace","subject_key":%q}'`, curl, d.URLs[0], region, exampleKey)
	d.row("%s'%s/v1/audit?limit=1'", curl, d.URLs[0])
	d.row(`  curl -sS --cacert "$REGIONCHECK_CA" %s/v1/keys`, d.URLs[0])

	d.row("\nList the verdicts, export them, and judge them all again offline.\n")
	export := quote(filepath.Join(d.dir, "export.jsonl"))
	d.row("  regioncheck audit\n  regioncheck audit export %s\n  regioncheck verify %s --key %s%s", export, export, d.AuditKey, lab)

	d.row("\nDraw where in Colorado a prover can be confirmed.\n")
	d.row("  regioncheck coverage %s --access 0.1ms --stretch 1.025 --svg %s", region, quote(filepath.Join(d.dir, "coverage.svg")))

	d.row("\nSee the cluster as its operator does. Either key also opens the console in a browser, which will\n"+
		"warn of the demo's own certificate: %s/console/\n", d.URLs[0])
	d.say("  REGIONCHECK_API_KEY=%s regioncheck status", quote(d.AdminKey))
}
